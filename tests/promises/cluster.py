"""The processes of a run, each in the network namespace of its host."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import IO

from memory import read_memory
from record import Recorder, compute_digest, get_record_path

BINARY = os.environ["BINARY"]
HOST_INDICES = {host: int(index) for host, index in map(str.split, Path("host-indices.txt").read_text().splitlines())}
RELAY_ZONES = {"relay-1": "east", "relay-2": "east", "relay-3": "west", "relay-4": "west"}
ROSTER_NODES = ["roster-1", "roster-2", "roster-3"]
DISTRIBUTORS = ["distributor-1", "distributor-2"]
NODES = [*RELAY_ZONES, "enrolled", *ROSTER_NODES, *DISTRIBUTORS]

recorder = Recorder("scenario")


def start_thread(function: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def wait_until(predicate: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + 90
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting for {description}")
        time.sleep(0.1)


def get_address(host: str) -> str:
    return f"10.0.{HOST_INDICES[host]}.2"


def run_on(host: str, *command: str, check: bool = True) -> subprocess.CompletedProcess[str]:
    result = subprocess.run(["ip", "netns", "exec", f"rep-{host}", *command], capture_output=True, text=True)
    if check and result.returncode:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")
    return result


def run_command(arguments: str) -> str:
    return run_on("administrator", BINARY, *arguments.split()).stdout.strip()


def list_process_tree(pid: int) -> list[int]:
    child_pids = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            child_pids += path.read_text().split()
    return [pid, *(descendant for child_pid in child_pids for descendant in list_process_tree(int(child_pid)))]


@dataclass
class Process:
    """A restartable process. Its frames on standard output, and any exit that `stop` did not cause, are recorded."""

    name: str
    host: str
    command: list[str]
    is_stopping: bool = False

    def start(self) -> None:
        self.is_stopping = False
        with get_record_path(f"{'nodes' if self.name in NODES else 'clients'}/{self.name}.log").open("ab") as log:
            command = ["ip", "netns", "exec", f"rep-{self.host}", *self.command]
            self.child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
        self.reader = start_thread(self.record_output, self.child.stdout)

    def record_output(self, output: IO[bytes]) -> None:
        while len(prefix := output.read(4)) == 4:
            length = int.from_bytes(prefix[1:], "big")
            if len(payload := output.read(length)) == length:
                recorder.add_event("received", receiver=self.name, digest=compute_digest(payload))
        exit_code = self.child.wait()
        if not self.is_stopping:
            recorder.add_event("exit", process=self.name, exit_code=exit_code)

    def send_line(self, line: str) -> None:
        assert self.child.stdin
        os.write(self.child.stdin.fileno(), f"{line}\n".encode())

    def signal_tree(self, number: signal.Signals) -> None:
        for pid in list_process_tree(self.child.pid) if self.child.poll() is None else []:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def stop(self, number: signal.Signals = signal.SIGKILL) -> None:
        self.is_stopping = True
        self.child.send_signal(number)
        self.reader.join()


processes: dict[str, Process] = {}


def start_process(name: str, host: str, *command: str) -> None:
    process = Process(name, host, list(command))
    process.start()
    processes[name] = process


def start_cluster() -> None:
    """Creates the organization, and starts each node in a directory of its own."""
    for name in ("nodes", "clients"):
        get_record_path(name).mkdir()
    start_process("capture", "router", "python3", "-m", "capture")
    run_command("organization create")
    lines, arguments = [], {}
    tls_flags = "--certificate ../fullchain.pem --certificate-key ../privkey.pem"
    for name in NODES:
        Path(name).mkdir()
        role, address = name.split("-")[0], get_address(name)
        pinned_url = f"{address}/#sha256={os.environ['CERTIFICATE_HASH']}"
        # A browser accepts a pin only for WebTransport.
        endpoints = [f"{address}:7400", f"https://{pinned_url}", f"wss://{pinned_url}", f"wss://{address}/"]
        if role == "enrolled":
            run_command("credential create enrollment --max-relays 4")
            flags = " ".join(f"--advertise {endpoint}" for endpoint in endpoints)
            arguments[name] = f"relay --enroll ../enrollment.key --zone east {flags} {tls_flags}"
        elif role == "distributor":
            run_command(f"credential create distributor --name {name}")
            lines.append(f"{role} {endpoints[0]} {run_command(f'key show {name}.key')}")
            arguments[name] = f"distributor --credential ../{name}.key"
        else:
            key, is_relay = run_command(f"-C {name} key create"), role == "relay"
            lines.append(
                f"{role} {' '.join(endpoints if is_relay else endpoints[:1])} {key} {RELAY_ZONES.get(name, '')}"
            )
            arguments[name] = f"relay {tls_flags}" if is_relay else role
    Path("hosts.txt").write_text("\n".join(lines))
    run_command("manifest sign hosts.txt --first-version")
    run_command("channel create news")
    run_command("credential create administrator")
    run_command("credential create publisher --channel news")
    for name in NODES:
        shutil.copy("manifest", name)
        start_process(name, name, BINARY, "-C", name, *arguments[name].split())


def save_snapshot(label: str, client_names: list[str]) -> None:
    """Saves the memory of `client_names`, and the memory and the files of every node."""
    memories = {f"clients/{label}-{name}": read_memory(processes[name].child.pid) for name in client_names}
    for name in NODES:
        memories[f"nodes/{label}-{name}"] = read_memory(processes[name].child.pid)
        shutil.copytree(name, get_record_path(f"nodes/{label}-{name}"))
    for name, memory in memories.items():
        get_record_path(f"{name}.memory").write_bytes(memory)
