"""The record of a run: lines of JSON in RECORD_DIRECTORY/*.jsonl. README.md lists the events."""

import hashlib
import itertools
import json
import os
import time
from pathlib import Path
from typing import Any

Event = dict[str, Any]

# Every frame contains MARKER, and every subscriber's name ends with NAME_SUFFIX. CONTROL_MARKER is sent in the clear.
MARKER = b"=plaintext-mark="
NAME_SUFFIX = "@subscribers.example.org"
CONTROL_MARKER = b"=control-marker="

RELAY_ZONES = {"relay-1": "east", "relay-2": "east", "relay-3": "west", "relay-4": "west"}
ROSTER_NODES = ["roster-1", "roster-2", "roster-3"]
DISTRIBUTORS = ["distributor-1", "distributor-2"]
MEMBERSHIP_INSTANCES = ["membership-1", "membership-2"]
PUBLISHERS = ["publisher", "standby"]

text_numbers = itertools.count(1)


def get_record_path(name: str) -> Path:
    return Path(os.environ["RECORD_DIRECTORY"], name)


def compute_digest(payload: bytes) -> str:
    return hashlib.sha256(payload).hexdigest()[:16]


def create_text(kind: str) -> str:
    """Returns a unique text that contains MARKER, and ends with a number above that of all earlier ones."""
    return f"{kind} {MARKER.decode()} {next(text_numbers)}"


class Recorder:
    """Appends each event with one write, so that threads and processes can share a file."""

    def __init__(self, name: str) -> None:
        self.descriptor = os.open(get_record_path(f"{name}.jsonl"), os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def add_event(self, kind: str, **fields: object) -> None:
        os.write(self.descriptor, json.dumps({"kind": kind, "time": time.time(), **fields}).encode() + b"\n")


def read_events(directory: Path) -> list[Event]:
    """Returns the events of each file in the order in which they were written."""
    return [json.loads(line) for path in sorted(directory.glob("*.jsonl")) for line in path.read_text().splitlines()]
