"""Usage: scenario PROFILE SEED FAULT_PATTERN. Records the clients of PROFILE under each fault that matches."""

import filecmp
import os
import random
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from cluster import (
    BINARY,
    get_address,
    processes,
    recorder,
    run_command,
    run_on,
    save_snapshot,
    start_cluster,
    start_process,
    start_thread,
    wait_until,
)
from encoder import create_clips
from faults import back_up_roster, list_faults
from record import CONTROL_MARKER, MARKER, NAME_SUFFIX, get_record_path

RECOVERY_S = 5
SNAPSHOT_INTERVAL = 8
OUTPUT_FLAGS = ["--json", "--output", "-", "--output-format", "frames"]
PAGE_RECORDER = f"{os.environ['CHECKOUT']}/player/tests/record-pages.js"
# Each sender, and a receiver that shares its frame keys.
KEY_HOLDERS = ["publisher", "steady-0", "source", "reporter"]


def record_receiver(name: str, sender: str, dependencies: list[str], **fields: object) -> None:
    recorder.add_event("receiver", receiver=name, sender=sender, dependencies=[name, "relays", *dependencies], **fields)


def start_viewer(name: str, subscriber: str, host: str = "viewers", browser: str = "", flags: str = "") -> None:
    dependencies = [host, browser or name, "publisher", "roster"]
    record_receiver(name, "publisher", dependencies, subscriber=subscriber, is_tcp=host == "firewalled")
    if browser:
        processes[browser].send_line(f"open {name} {subscriber}.ticket")
    else:
        start_process(name, host, BINARY, "watch", f"{subscriber}.ticket", *OUTPUT_FLAGS, *flags.split())


def add_subscriber(name: str) -> None:
    run_command(f"subscriber add {name}{NAME_SUFFIX} --channel news --output {name}.ticket --timeout 30s")


def wait_for_log(name: str, text: str) -> None:
    wait_until(lambda: text in get_record_path(f"clients/{name}.log").read_text(), f"{text} in the log of {name}")


def start_page_recorder(name: str, host: str) -> None:
    start_process(name, host, "node", PAGE_RECORDER, name)
    wait_for_log(name, "ready")


def start_native_clients() -> None:
    for index, flags in enumerate(["--zone east", "--zone west", "--max-rendition 1", "--max-rendition 2"] * 2, 2):
        add_subscriber(f"steady-{index}")
        start_viewer(f"steady-{index}", f"steady-{index}", flags=flags)
    add_subscriber("tcp")
    start_viewer("tcp", "tcp", "firewalled")
    for name in ("calls", "files"):
        Path(name).mkdir()
        run_command(f"credential create reporter --name {name}")
        Path(f"{name}.key").rename(f"{name}/reporter.key")
        Path(name, "manifest").write_text(Path("manifest").read_text())
        run_command(f"-C {name} invite create source --output ../{name}.invite")
    for name, peer, arguments in [("reporter", "source", "-C calls call listen"), ("source", "reporter", "call dial")]:
        record_receiver(name, peer, [peer])
        input_flags = ["--input-command", f"cd {Path.cwd()} && exec python3 -m encoder {name} 1"]
        invite = ["calls.invite"] if name == "source" else []
        start_process(name, name, BINARY, *arguments.split(), *invite, *input_flags, *OUTPUT_FLAGS)
    arguments = "-C files call listen --json --video-kbps 0 --save-files inbox"
    start_process("inbox", "reporter", BINARY, *arguments.split())
    start_thread(send_files)


def send_files() -> None:
    """Sends one file after another, each in a call of its own."""
    for index in range(sys.maxsize):
        path = Path(f"file-{index}")
        path.write_bytes(MARKER * 100 + random.randbytes(300_000))
        arguments = f"call dial files.invite --send-file {path} --duration 60s"
        exit_code = run_on("source", BINARY, *arguments.split(), check=False).returncode
        copy_path = Path("files/inbox", path)
        is_intact = filecmp.cmp(path, copy_path, shallow=False) if copy_path.exists() else None
        recorder.add_event("file", name=path.name, exit_code=exit_code, is_intact=is_intact)
        time.sleep(2)


def start_players() -> None:
    for browser, host in [("chromium", "viewers"), ("firefox", "viewers"), ("chromium-tcp", "firewalled")]:
        start_page_recorder(browser, host)
        add_subscriber(f"{browser}-page")
        start_viewer(f"{browser}-page", f"{browser}-page", host, browser)


def start_call_pages() -> None:
    start_page_recorder("call-pages", "viewers")
    processes["call-pages"].send_line("call")
    wait_for_log("call-pages", "connected")
    for name, peer in [("desk-page", "source-page"), ("source-page", "desk-page")]:
        record_receiver(name, peer, ["viewers", "call-pages"])


def sample_keys() -> None:
    while True:
        pairs = [(name, str(processes[name].child.pid)) for name in KEY_HOLDERS if name in processes]
        subprocess.run(["nice", "python3", "-m", "sample_keys", *(word for pair in pairs for word in pair)], check=True)
        time.sleep(0.5)


def replace_subscriber(index: int, browser: str) -> None:
    """Starts a joiner, and removes the previous one, which then tries again with another device."""
    time.sleep(0.5)
    start_viewer(f"joiner-{index + 1}", f"joiner-{index + 1}", browser=browser, flags="--zone east" * (index % 2))
    name, request_time = f"joiner-{index}", time.time()
    arguments = f"subscriber remove {name}{NAME_SUFFIX} --channel news".split()
    wait_until(lambda: run_on("administrator", BINARY, *arguments, check=False).returncode == 0, f"removing {name}")
    recorder.add_event("removal", subscriber=name, request_time=request_time)
    start_viewer(f"{name}-again", name)
    time.sleep(2 * RECOVERY_S)
    if browser:
        processes[browser].send_line(f"close {name}")


def run_scenario(profile: str, seed: int, fault_pattern: str) -> None:
    create_clips()
    start_cluster()
    for name in ("steady-0", "steady-1", "joiner-0"):
        add_subscriber(name)
    start_process("encoder", "publisher", "python3", "-m", "encoder", "publisher", "3", "5000")
    start_process("publisher", "publisher", BINARY, "publish", "--json", "--input", "udp://127.0.0.1:5000")
    wait_for_log("publisher", '"live"')
    start_thread(sample_keys)
    {"native": start_native_clients, "players": start_players, "call-pages": start_call_pages}[profile]()
    for name in ("steady-0", "steady-1"):
        start_viewer(name, name)
    browser = "chromium" if profile == "players" else ""
    start_viewer("joiner-0", "joiner-0", browser=browser)
    faults = [fault for fault in list_faults() if re.search(fault_pattern, str(fault))]
    generator = random.Random(seed)
    generator.shuffle(faults)
    for index in range(len(faults)):
        add_subscriber(f"joiner-{index + 1}")
    back_up_roster()
    time.sleep(RECOVERY_S)

    threads = []
    for index, fault in enumerate(faults):
        print(f"fault {index + 1} of {len(faults)}: {fault}", file=sys.stderr)
        threads.append(start_thread(replace_subscriber, index, browser))
        second_fault = generator.choice([other for other in list_faults() if fault.can_overlap(other)])
        overlap = start_thread(second_fault.apply, generator.uniform(0, 5)) if os.environ.get("OVERLAP") else None
        fault.apply()
        if overlap:
            overlap.join()
        time.sleep(RECOVERY_S)
        if index % SNAPSHOT_INTERVAL == 0:
            save_snapshot(str(index), [name for name in ("publisher", "steady-0", "steady-1")])
    for thread in threads:
        thread.join()
    # No later fault may have undone a removal.
    for index in range(len(faults)):
        start_viewer(f"joiner-{index}-last", f"joiner-{index}")
        time.sleep(0.5)
    run_on(
        "viewers",
        "bash",
        "-c",
        f"for _ in {{1..20}}; do echo {CONTROL_MARKER.decode()} >/dev/udp/{get_address('relay-1')}/9; done",
    )
    time.sleep(RECOVERY_S)
    recorder.add_event("end")
    time.sleep(1)
    processes["capture"].stop(signal.SIGTERM)
    for process in list(processes.values()):
        process.is_stopping = True
        process.signal_tree(signal.SIGKILL)


if __name__ == "__main__":
    run_scenario(sys.argv[1], int(sys.argv[2]), sys.argv[3])
