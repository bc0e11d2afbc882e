// A PulseAudio server whose speakers and microphones can be connected and disconnected.

import { execFile, spawn } from "node:child_process";
import { existsSync } from "node:fs";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";

import { Process, TIMEOUT_MS, waitUntil } from "./cluster.js";

/** @param {string} directory Holds the configuration and the socket. */
function spawnServer(directory) {
  const variables = [`HOME=${directory}`, `XDG_RUNTIME_DIR=${directory}`, `PULSE_CONFIG=${directory}/daemon.conf`];
  const module = `module-native-protocol-unix auth-anonymous=1 socket=${join(directory, "socket")}`;
  return new Process("env", [...variables, "pulseaudio", "-n", "--exit-idle-time=-1", "-L", module], directory);
}

export class SoundServer {
  /** @type {Map<string, string>} */
  #moduleIds = new Map();
  #directory;
  #process;

  /** @param {string} directory */
  constructor(directory) {
    this.#directory = directory;
    this.#process = spawnServer(directory);
    /** The environment of a program that uses this server. */
    this.environment = { ...process.env, PULSE_SERVER: `unix:${join(directory, "socket")}` };
  }

  /**
   * @param {string[]} speakerNames The first is the default.
   * @param {boolean} rescuesStreams Whether a stream moves to another device when its own is disconnected, or ends.
   */
  static async start(speakerNames, rescuesStreams = false) {
    const directory = await mkdtemp(join(tmpdir(), "blindrelay-sound-"));
    await writeFile(join(directory, "daemon.conf"), `rescue-streams = ${rescuesStreams}\n`);
    const server = new SoundServer(directory);
    await server.#connectSpeakers(speakerNames);
    return server;
  }

  /**
   * Kills the server, and starts one on the same socket whose only devices are `speakerNames`.
   * @param {string[]} speakerNames
   */
  async restartServer(speakerNames) {
    await this.#process.stopProcess();
    await rm(join(this.#directory, "socket"));
    this.#process = spawnServer(this.#directory);
    await this.#connectSpeakers(speakerNames);
  }

  /** @param {string[]} speakerNames */
  async #connectSpeakers(speakerNames) {
    await waitUntil(() => existsSync(join(this.#directory, "socket")), Boolean);
    for (const name of speakerNames) {
      const properties = `sink_name=${name} norewinds=1 sink_properties=device.description=${name}`;
      this.#moduleIds.set(name, await this.runCommand(`load-module module-null-sink ${properties}`));
    }
    await this.runCommand(`set-default-sink ${speakerNames[0]}`);
  }

  /** @param {string} args Of `pactl`. */
  async runCommand(args) {
    return (await promisify(execFile)("pactl", args.split(" "), { env: this.environment })).stdout.trim();
  }

  /** @param {string} name */
  async connectMicrophone(name) {
    this.#moduleIds.set(
      name,
      await this.runCommand(`load-module module-null-source source_name=${name} description=${name}`),
    );
  }

  /** @param {string} name */
  disconnectDevice(name) {
    return this.runCommand(`unload-module ${this.#moduleIds.get(name)}`);
  }

  /**
   * Returns the names of the devices that have a stream.
   * @param {"sink" | "source"} deviceKind
   */
  async listActiveDevices(deviceKind) {
    const listRows = async (/** @type {string} */ kind) =>
      (await this.runCommand(`list short ${kind}`)).split("\n").map((line) => line.split("\t"));
    const activeIndexes = (await listRows(deviceKind === "sink" ? "sink-inputs" : "source-outputs")).map(
      ([, index]) => index,
    );
    return (await listRows(`${deviceKind}s`)).flatMap(([index, name]) => (activeIndexes.includes(index) ? [name] : []));
  }

  /**
   * Waits until the speaker `name` plays a tone of `frequencyHz`.
   * @param {string} name
   * @param {number} frequencyHz
   */
  async waitForSound(name, frequencyHz) {
    const [sampleRate, windowLength] = [8000, 800];
    const args = `-d ${name}.monitor --format=float32le --channels=1 --rate=${sampleRate} --latency-msec=100`.split(
      " ",
    );
    const recorder = spawn("parec", args, { env: this.environment, timeout: TIMEOUT_MS });
    let bytes = Buffer.alloc(0);
    for await (const chunk of recorder.stdout) {
      for (
        bytes = Buffer.concat([bytes, chunk]);
        bytes.length >= 4 * windowLength;
        bytes = bytes.subarray(4 * windowLength)
      ) {
        const correlate = (/** @type {(angle: number) => number} */ wave) =>
          Array.from(
            { length: windowLength },
            (_, index) => bytes.readFloatLE(4 * index) * wave((2 * Math.PI * frequencyHz * index) / sampleRate),
          ).reduce((sum, value) => sum + value);
        if (Math.hypot(correlate(Math.sin), correlate(Math.cos)) > 0.01 * windowLength) {
          return void recorder.kill();
        }
      }
    }
    throw new Error(`the speaker ${name} did not play ${frequencyHz} Hz`);
  }

  async stop() {
    await this.#process.stopProcess();
    await rm(this.#directory, { recursive: true });
  }
}
