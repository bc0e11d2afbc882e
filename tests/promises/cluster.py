"""The processes of a run, each in the network namespace of its host."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading
import time
import traceback
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import IO

from memory import read_memory
from record import DISTRIBUTORS, RELAY_ZONES, ROSTER_NODES, Event, Recorder, compute_digest, get_record_path

BINARY = os.environ["BINARY"]
HOST_INDICES = {host: int(index) for host, index in map(str.split, Path("host-indices.txt").read_text().splitlines())}
NODES = [*RELAY_ZONES, "enrolled", *ROSTER_NODES, *DISTRIBUTORS]

# No check reads these events of the commands.
IGNORED_REPORTS = {"progress", "bitrate", "keyframe_requested", "file_progress", "relay", "rendition"}

recorder = Recorder("scenario")
# It is set after the last fault. The clients then start no further request.
is_finishing = threading.Event()


def start_thread(function: Callable[..., object], *arguments: object) -> threading.Thread:
    def run_function() -> None:
        try:
            function(*arguments)
        except Exception:
            recorder.add_event("harness_error", message=traceback.format_exc())

    thread = threading.Thread(target=run_function, daemon=True)
    thread.start()
    return thread


def poll_predicate(predicate: Callable[[], object], timeout_s: float) -> bool:
    """Returns whether `predicate` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def wait_until(predicate: Callable[[], object], description: str) -> None:
    if not poll_predicate(predicate, 90):
        raise TimeoutError(f"timed out waiting for {description}")


def write_to_pipe(path: str, text: str) -> bool:
    """Returns whether the named pipe at `path` had a reader, and took `text`."""
    with contextlib.suppress(OSError), open(os.open(path, os.O_WRONLY | os.O_NONBLOCK), "wb", buffering=0) as pipe:
        return pipe.write(text.encode()) is not None
    return False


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
    """A restartable process. Its starts, its frames, its JSON on standard error and its exits are recorded."""

    name: str
    host: str
    command: list[str]
    is_stopping: bool = False

    def start(self) -> None:
        self.is_stopping = False
        self.reports: list[Event] = []
        command = ["ip", "netns", "exec", f"rep-{self.host}", *self.command]
        self.child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        recorder.add_event("start", process=self.name, pid=self.child.pid)
        self.log_reader = start_thread(self.record_reports, self.child.stderr, self.child.pid, self.reports)
        self.reader = start_thread(self.record_output, self.child.stdout)

    def record_reports(self, output: IO[bytes], pid: int, reports: list[Event]) -> None:
        log_path = get_record_path(f"{'nodes' if self.name in NODES else 'clients'}/{self.name}.log")
        with log_path.open("ab", buffering=0) as log:
            for line in output:
                log.write(line)
                with contextlib.suppress(ValueError):
                    if line.startswith(b"{") and (fields := json.loads(line)).get("event") not in IGNORED_REPORTS:
                        reports.append(fields)
                        recorder.add_event("report", process=self.name, pid=pid, fields=fields)

    def list_values(self, event_name: str, field_name: str) -> list[object]:
        """Returns `field_name` of each report of `event_name` since the last start."""
        return [report[field_name] for report in self.reports if report.get("event") == event_name]

    def record_output(self, output: IO[bytes]) -> None:
        while len(prefix := output.read(4)) == 4:
            length = int.from_bytes(prefix[1:], "big")
            if len(payload := output.read(length)) == length:
                recorder.add_event("received", receiver=self.name, digest=compute_digest(payload))
        exit_code = self.child.wait()
        # A child of the process may keep its standard error open.
        self.log_reader.join(0.2)
        recorder.add_event("stop", process=self.name, pid=self.child.pid, exit_code=exit_code)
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


def start_process(name: str, host: str, *command: str) -> Process:
    process = Process(name, host, list(command))
    process.start()
    processes[name] = process
    return process


def wait_for_log(name: str, text: str) -> None:
    path = get_record_path(f"clients/{name}.log")
    wait_until(lambda: path.exists() and text in path.read_text(), f"{text} in the log of {name}")


def start_cluster(has_studio: bool) -> None:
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
        # A studio reaches roster nodes and distributors only through gateways.
        listed_endpoints = " ".join(endpoints if role == "relay" or has_studio else endpoints[:1])
        if has_studio and role in ("roster", "distributor"):
            flags = f"--node 127.0.0.1:7400 --metrics 127.0.0.1:7401 {tls_flags}"
            start_process(f"{name}-gateway", name, BINARY, "-C", name, "gateway", *flags.split())
        if role == "enrolled":
            run_command("credential create enrollment --max-relays 4")
            flags = " ".join(f"--advertise {endpoint}" for endpoint in endpoints)
            arguments[name] = f"relay --enroll ../enrollment.key --zone east {flags} {tls_flags}"
        elif role == "distributor":
            run_command(f"credential create distributor --name {name}")
            lines.append(f"{role} {listed_endpoints} {run_command(f'key show {name}.key')}")
            arguments[name] = f"distributor --credential ../{name}.key"
        else:
            key, is_relay = run_command(f"-C {name} key create"), role == "relay"
            lines.append(f"{role} {listed_endpoints} {key} {RELAY_ZONES.get(name, '')}")
            arguments[name] = f"relay {tls_flags}" if is_relay else role
    Path("hosts.txt").write_text("\n".join(lines))
    run_command("manifest sign hosts.txt --first-version")
    run_command("channel create news")
    run_command("credential create membership --channel news")
    run_command("credential create administrator")
    run_command("credential create publisher --channel news")
    # It lists the new credentials, which makes links short.
    run_command("manifest sign hosts.txt")
    for name in NODES:
        shutil.copy("manifest", name)
        start_process(name, name, BINARY, "-C", name, *arguments[name].split())


def save_snapshot(label: str, clients: dict[str, Process]) -> None:
    """Saves the memory of `clients` under their keys, and the memory and the files of every node."""
    memories = {f"clients/{label}-{name}": read_memory(client.child.pid) for name, client in clients.items()}
    for name in NODES:
        memories[f"nodes/{label}-{name}"] = read_memory(processes[name].child.pid)
        # A node may rename a file meanwhile. The error is raised after all others have been copied.
        with contextlib.suppress(shutil.Error):
            shutil.copytree(name, get_record_path(f"nodes/{label}-{name}"))
    for name, memory in memories.items():
        get_record_path(f"{name}.memory").write_bytes(memory)
