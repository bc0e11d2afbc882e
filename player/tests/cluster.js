// A real cluster on loopback with a gateway for each relay, a publisher that ffmpeg feeds, and the player's site.

import { execFile, spawn } from "node:child_process";
import { X509Certificate } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { copyFile, mkdir, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { basename, extname, join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

/** @import { ChildProcess } from "node:child_process" */
/** @import { AddressInfo } from "node:net" */

const ROOT_DIRECTORY = resolve(import.meta.dirname, "../..");
const { CARGO_TARGET_DIR = "target", BLINDRELAY_PROFILE = "debug" } = process.env;
export const BINARY = resolve(ROOT_DIRECTORY, CARGO_TARGET_DIR, BLINDRELAY_PROFILE, "blindrelay");
export const PLAYER_DIRECTORY = join(ROOT_DIRECTORY, "dist/player");
/** Bounds every wait. It is far above the expected times, so that a loaded machine does not fail a test. */
export const TIMEOUT_MS = Number(process.env.TEST_TIMEOUT_MS ?? 90_000);
/** @type {Record<string, string>} */
const CONTENT_TYPES = {
  ".css": "text/css",
  ".html": "text/html",
  ".js": "text/javascript",
  ".wasm": "application/wasm",
};

/**
 * Polls `getValue` until `isExpected` holds for its result, and returns that.
 * @template T
 * @param {() => T | Promise<T>} getValue
 * @param {(value: T) => unknown} isExpected
 */
export async function waitUntil(getValue, isExpected) {
  const deadline = performance.now() + TIMEOUT_MS;
  for (;;) {
    const value = await getValue();
    if (isExpected(value)) {
      return value;
    }
    if (performance.now() > deadline) {
      throw new Error(`timed out waiting for ${isExpected}; the last value is ${JSON.stringify(value)}`);
    }
    await sleep(50);
  }
}

/** A child process whose output is captured. */
export class Process {
  output = "";

  /**
   * @param {string} program
   * @param {string[]} args
   * @param {string} directory
   */
  constructor(program, args, directory) {
    /** @type {ChildProcess} */
    this.child = spawn(program, args, { cwd: directory, stdio: ["ignore", "pipe", "pipe"] });
    this.child.stdout?.on("data", (data) => (this.output += data));
    this.child.stderr?.on("data", (data) => (this.output += data));
    this.exit = once(this.child, "exit");
  }

  /** @param {string} expected */
  async waitForOutput(expected) {
    await waitUntil(
      () => this.output,
      (output) => output.includes(expected),
    );
  }

  /** @param {NodeJS.Signals} signal */
  async stopProcess(signal = "SIGKILL") {
    this.child.kill(signal);
    await this.exit;
  }
}

/**
 * @param {number} nodePort
 * @param {number} gatewayPort
 */
function formatGatewayCommand(nodePort, gatewayPort) {
  return `gateway --node 127.0.0.1:${nodePort} --listen 127.0.0.1:${gatewayPort} --metrics 127.0.0.1:0`;
}

/** @typedef {{ directory: string, port: number, gatewayPort: number, process?: Process, gateway?: Process }} Relay */

export class Cluster {
  directory = "";
  siteUrl = "";
  callUrl = "";
  deskUrl = "";
  studioUrl = "";
  /** @type {Relay[]} */
  relays = [];
  /**
   * The request line and the headers of every request to the site.
   * @type {string[]}
   */
  siteRequests = [];
  /** Code that the site appends to the script of the player's worker. */
  workerSuffix = "";
  /** @type {Record<string, number>} The sites serve these values for the numeric constants of their scripts. */
  scriptConstants = {};
  /** @type {string[]} The paths for which the sites answer 404. */
  missingPaths = [];
  /** Whether each relay has a gateway process, or serves browsers itself. */
  hasGateways = true;
  /** @type {string[]} The zone of each relay. */
  zones = [];
  /** @type {Process[]} */
  #processes = [];
  /** @type {{ close(): unknown }[]} */
  #sockets = [];
  #inputPort = 0;
  /** Whether a studio is to use the cluster, whose roster node then needs a gateway. */
  hasStudio = false;
  /** The number of key distributors, each with a gateway. */
  distributorCount = 0;

  /**
   * @param {number} relayCount
   * @param {(port: number, scheme: string) => number | Promise<number>} [mapPort] Returns the port to advertise for a gateway's.
   */
  async start(relayCount, mapPort = (port) => port) {
    this.directory = await mkdtemp(join(tmpdir(), "blindrelay-player-"));
    // A browser accepts a certificate by its hash only if it has an ECDSA key and is valid for less than 14 days.
    const request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 10 -subj /CN=127.0.0.1";
    await this.#runProgram(
      "openssl",
      `${request} -addext subjectAltName=IP:127.0.0.1 -keyout privkey.pem -out fullchain.pem`,
    );
    const hash = new X509Certificate(await readFile(join(this.directory, "fullchain.pem"))).fingerprint256;
    const formatGateway = async (/** @type {number} */ port) =>
      `https://127.0.0.1:${await mapPort(port, "https")}/#sha256=${hash} wss://127.0.0.1:${await mapPort(port, "wss")}/`;
    /** @type {string[]} */
    const commands = [];
    const addNode = async (/** @type {string} */ command) => {
      const [port, gatewayPort] = [await this.reservePort(), await this.reservePort()];
      commands.push(command, ...(this.hasStudio ? [formatGatewayCommand(port, gatewayPort)] : []));
      return `127.0.0.1:${port} ${this.hasStudio ? await formatGateway(gatewayPort) : ""}`;
    };
    await this.runCommand("organization create");
    let hosts = `roster ${await addNode("-C roster roster")} ${await this.#createNodeKey("roster")}`;
    for (let index = 0; index < this.distributorCount; index++) {
      await this.runCommand(`credential create distributor --name keys${index}`);
      const endpoints = await addNode(`distributor --credential keys${index}.key --metrics 127.0.0.1:0`);
      hosts += `distributor ${endpoints} ${await this.runCommand(`key show keys${index}.key`)}`;
    }
    for (let index = 0; index < relayCount; index++) {
      const relay = {
        directory: `relay${index}`,
        port: await this.reservePort(),
        gatewayPort: await this.reservePort(),
      };
      const endpoints = `127.0.0.1:${relay.port} ${await formatGateway(relay.gatewayPort)}`;
      hosts += `relay ${endpoints} ${(await this.#createNodeKey(relay.directory)).trim()} ${this.zones[index] ?? ""}\n`;
      this.relays.push(relay);
    }
    await writeFile(join(this.directory, "hosts.txt"), hosts);
    await this.runCommand("manifest sign hosts.txt");
    await this.runCommand("channel create news");
    await this.runCommand("credential create administrator");
    await this.runCommand("credential create publisher --channel news");
    for (const directory of ["roster", ...this.relays.map((relay) => relay.directory)]) {
      await copyFile(join(this.directory, "manifest"), join(this.directory, directory, "manifest"));
    }
    await Promise.all([
      ...commands.map((command) => this.#startDaemon(command)),
      ...this.relays.map((relay) => this.startRelay(relay)),
    ]);
    this.#inputPort = await this.reservePort();
    await this.startSite();
  }

  async stop() {
    await Promise.all(this.#processes.map((process) => process.stopProcess()));
    this.#sockets.forEach((socket) => socket.close());
    await rm(this.directory, { recursive: true, force: true });
  }

  /**
   * Starts whichever of the relay and its gateway is not running.
   * @param {Relay} relay
   */
  async startRelay(relay, relayFlags = "") {
    const address = `127.0.0.1:${relay.gatewayPort}`;
    if (!this.hasGateways) {
      relayFlags += ` --https-listen ${address} --certificate ../fullchain.pem --certificate-key ../privkey.pem`;
    }
    relay.process ??= await this.#startDaemon(`-C ${relay.directory} relay ${relayFlags}`);
    if (this.hasGateways) {
      relay.gateway ??= await this.#startDaemon(formatGatewayCommand(relay.port, relay.gatewayPort));
    }
  }

  /** @param {string} [input] */
  async startPublisher(input = `udp://127.0.0.1:${this.#inputPort}`) {
    const publisher = this.#startProcess(BINARY, `publish --json --input ${input}`);
    await publisher.waitForOutput('"state":"live"');
    return publisher;
  }

  /** @param {string} args The inputs and codecs. */
  startEncoder(args) {
    const output = `-pes_payload_size 0 -muxdelay 0 -f mpegts udp://127.0.0.1:${this.#inputPort}`;
    return this.#startProcess("ffmpeg", `-nostdin -loglevel error ${args} ${output}`);
  }

  /**
   * Adds a subscriber and returns their link.
   * @param {string} name
   */
  async createLink(name, flags = "") {
    const command = `subscriber add ${name}@example.org --channel news --link ${this.siteUrl} --timeout 60s ${flags}`;
    return (await this.runCommand(command)).trim();
  }

  /** @param {string} args */
  runCommand(args) {
    return this.#runProgram(BINARY, args);
  }

  /** Returns a port below the ephemeral range. As in the Rust tests, a TCP listener 10,000 lower locks it. */
  async reservePort() {
    for (;;) {
      const port = 20_000 + Math.floor(Math.random() * 10_000);
      const lock = createServer().listen(port - 10_000, "127.0.0.1");
      const tcp = createServer().listen(port, "127.0.0.1");
      const udp = createSocket("udp4").bind(port, "127.0.0.1");
      const results = await Promise.allSettled([lock, tcp, udp].map((socket) => once(socket, "listening")));
      await Promise.all([tcp, udp].map((socket) => new Promise((resolve) => socket.close(() => resolve(null)))));
      this.#sockets.push(lock);
      if (results.every(({ status }) => status === "fulfilled")) {
        return port;
      }
    }
  }

  /** @param {string} directory */
  async #createNodeKey(directory) {
    await mkdir(join(this.directory, directory));
    return this.runCommand(`-C ${directory} key create`);
  }

  /** Serves the player, and the manifest in `directory`, at `siteUrl`. */
  async startSite() {
    this.siteUrl = await this.#serveDirectory(PLAYER_DIRECTORY);
  }

  /** Creates reporter.key, and serves the pages at `callUrl`, `deskUrl` and `studioUrl`. */
  async startCallSites() {
    await this.runCommand("credential create reporter");
    this.callUrl = await this.#serveDirectory(join(PLAYER_DIRECTORY, "../call"));
    await writeFile(join(this.directory, "settings.json"), JSON.stringify({ callUrl: this.callUrl }));
    this.deskUrl = await this.#serveDirectory(join(PLAYER_DIRECTORY, "../desk"));
    this.studioUrl = await this.#serveDirectory(join(PLAYER_DIRECTORY, "../studio"));
  }

  /**
   * Returns the newest process with the arguments `args`.
   * @param {string} args
   */
  findProcess(args) {
    const process = this.#processes.findLast(({ child }) => child.spawnargs.slice(1).join(" ") === args);
    if (!process) {
      throw new Error(`no process has the arguments "${args}"`);
    }
    return process;
  }

  /**
   * Starts a command of the binary.
   * @param {string[]} args
   */
  startCommand(...args) {
    const process = new Process(BINARY, args, this.directory);
    this.#processes.push(process);
    return process;
  }

  /**
   * Returns the URL of a new site.
   * @param {string} siteDirectory
   */
  async #serveDirectory(siteDirectory) {
    const server = createServer(async (request, response) => {
      this.siteRequests.push(`${request.url} ${request.rawHeaders}`);
      const name = request.url?.split("?")[0]?.slice(1) || "index.html";
      if (this.missingPaths.includes(`/${name}`)) {
        return void response.writeHead(404).end();
      }
      try {
        const body = await readFile(
          join(["manifest", "settings.json"].includes(name) ? this.directory : siteDirectory, name),
        );
        response.writeHead(200, { "Content-Type": CONTENT_TYPES[extname(name)] ?? "text/plain" });
        const suffix = basename(name) === "worker.js" ? this.workerSuffix : "";
        response.end(extname(name) === ".js" ? this.#replaceConstants(String(body)) + suffix : body);
      } catch {
        response.writeHead(404).end();
      }
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    this.#sockets.push(server);
    return `http://127.0.0.1:${/** @type {AddressInfo} */ (server.address()).port}/`;
  }

  /** @param {string} script */
  #replaceConstants(script) {
    return script.replace(/^const (\w+) = [\d_]+;$/gm, (line, name) =>
      name in this.scriptConstants ? `const ${name} = ${this.scriptConstants[name]};` : line,
    );
  }

  /** @param {string} args */
  async #startDaemon(args) {
    const process = this.#startProcess(BINARY, args);
    await process.waitForOutput("the state changed");
    return process;
  }

  /**
   * @param {string} program
   * @param {string} args
   */
  #startProcess(program, args) {
    const process = new Process(program, args.trim().split(/\s+/), this.directory);
    this.#processes.push(process);
    return process;
  }

  /**
   * @param {string} program
   * @param {string} args
   */
  async #runProgram(program, args) {
    return (await promisify(execFile)(program, args.trim().split(/\s+/), { cwd: this.directory })).stdout;
  }
}
