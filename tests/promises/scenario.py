"""Usage: scenario PROFILE SEED FAULT_PATTERN. Records the clients of PROFILE under each fault that matches."""

import os
import random
import re
import signal
import subprocess
import sys
import time

from audience import get_live_publisher, start_audience, start_publishers, start_studio
from calls import start_calls, stop_calls
from cluster import (
    get_address,
    is_finishing,
    processes,
    recorder,
    run_on,
    save_snapshot,
    start_cluster,
    start_process,
    start_thread,
    wait_for_log,
)
from encoder import create_clips
from faults import back_up_roster, list_faults
from members import start_members
from record import CONTROL_MARKER
from viewers import add_subscriber, record_receiver, remove_subscriber, start_viewer

RECOVERY_S = 5
SNAPSHOT_INTERVAL = 8
PAGE_RECORDER = f"{os.environ['CHECKOUT']}/player/tests/record-pages.js"
# Each sender, and a receiver that shares its frame keys.
KEY_HOLDERS = ["publisher", "standby", "steady-0", "source", "reporter"]


def start_page_recorder(name: str, host: str) -> None:
    start_process(name, host, "node", PAGE_RECORDER, name)
    wait_for_log(name, "ready")


def start_native_clients() -> None:
    for index, flags in enumerate(["--zone east", "--zone west", "--max-rendition 1", "--max-rendition 2"] * 2, 2):
        add_subscriber(f"steady-{index}")
        start_viewer(f"steady-{index}", f"steady-{index}", flags=flags)
    add_subscriber("tcp")
    start_viewer("tcp", "tcp", "firewalled")
    start_calls()


def start_request_clients() -> None:
    start_calls()
    start_members()
    start_audience()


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
    name = f"joiner-{index}"
    remove_subscriber(name)
    start_viewer(f"{name}-again", name)
    time.sleep(2 * RECOVERY_S)
    if browser:
        processes[browser].send_line(f"close {name}")


PROFILES = {
    "native": start_native_clients,
    "players": start_players,
    "call-pages": start_call_pages,
    "requests": start_request_clients,
    "studio": start_audience,
}


def run_scenario(profile: str, seed: int, fault_pattern: str) -> None:
    create_clips()
    has_studio = profile == "studio"
    start_cluster(has_studio)
    for name in ("steady-0", "steady-1", "joiner-0"):
        add_subscriber(name)
    start_studio() if has_studio else start_publishers(has_standby=profile == "requests")
    start_thread(sample_keys)
    PROFILES[profile]()
    for name in ("steady-0", "steady-1"):
        start_viewer(name, name, flags="--captions")
    browser = "chromium" if profile == "players" else ""
    start_viewer("joiner-0", "joiner-0", browser=browser)
    faults = [fault for fault in list_faults(has_studio) if re.search(fault_pattern, str(fault))]
    generator = random.Random(seed)
    generator.shuffle(faults)
    faults = faults[: int(os.environ.get("MAX_FAULT_COUNT", len(faults)))]
    for index in range(len(faults)):
        add_subscriber(f"joiner-{index + 1}")
    back_up_roster()
    time.sleep(RECOVERY_S)

    threads = []
    for index, fault in enumerate(faults):
        print(f"fault {index + 1} of {len(faults)}: {fault}", file=sys.stderr)
        threads.append(start_thread(replace_subscriber, index, browser))
        second_fault = generator.choice([other for other in list_faults(has_studio) if fault.can_overlap(other)])
        overlap = start_thread(second_fault.apply, generator.uniform(0, 5)) if os.environ.get("OVERLAP") else None
        fault.apply()
        if overlap:
            overlap.join()
        time.sleep(RECOVERY_S)
        if index % SNAPSHOT_INTERVAL == 0:
            publishers = {} if has_studio else {"publisher": get_live_publisher()}
            save_snapshot(str(index), publishers | {name: processes[name] for name in ("steady-0", "steady-1")})
    is_finishing.set()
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
    stop_calls()
    time.sleep(1)
    processes["capture"].stop(signal.SIGTERM)
    for process in list(processes.values()):
        process.is_stopping = True
        process.signal_tree(signal.SIGKILL)


if __name__ == "__main__":
    run_scenario(sys.argv[1], int(sys.argv[2]), sys.argv[3])
