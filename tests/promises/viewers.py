"""Adds and removes subscribers, and starts and stops their viewers."""

import shlex
import signal
import time

from cluster import BINARY, processes, recorder, run_command, run_on, start_process, wait_until
from record import NAME_SUFFIX

OUTPUT_FLAGS = ["--json", "--output", "-", "--output-format", "frames"]


def record_receiver(name: str, sender: str, dependencies: list[str], **fields: object) -> None:
    recorder.add_event("receiver", receiver=name, sender=sender, dependencies=[name, "relays", *dependencies], **fields)


def start_viewer(name: str, subscriber: str, host: str = "viewers", browser: str = "", flags: str = "") -> None:
    dependencies = [host, browser or name, "publisher", "roster"]
    record_receiver(name, "publisher", dependencies, subscriber=subscriber, is_tcp=host == "firewalled")
    if browser:
        processes[browser].send_line(f"open {name} {subscriber}.ticket")
    else:
        start_process(name, host, BINARY, "watch", f"{subscriber}.ticket", *OUTPUT_FLAGS, *shlex.split(flags))


def add_subscriber(name: str) -> None:
    run_command(f"subscriber add {name}{NAME_SUFFIX} --channel news --output {name}.ticket --timeout 60s")


def stop_viewer(name: str) -> None:
    recorder.add_event("receiver_end", receiver=name)
    processes[name].stop(signal.SIGINT)


def run_removal(name: str) -> bool:
    """Returns whether `subscriber remove` has exited with 0."""
    arguments = f"subscriber remove {name}{NAME_SUFFIX} --channel news --include-unknown".split()
    return run_on("administrator", BINARY, *arguments, check=False).returncode == 0


def remove_subscriber(name: str) -> None:
    request_time = time.time()
    wait_until(lambda: run_removal(name), f"the removal of {name}")
    recorder.add_event("removal", subscriber=name, request_time=request_time)
