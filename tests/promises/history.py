"""Indexes the events of a record."""

import collections
import functools
import itertools
import math
from dataclasses import dataclass, field

from record import PUBLISHERS, Event


@dataclass
class Run:
    """One run of a process. Each of its `reports` is a line of JSON from standard error, with its `time`."""

    name: str
    pid: int
    start_time: float
    end_time: float = math.inf
    exit_code: int | None = None
    reports: list[Event] = field(default_factory=list)

    def list_reports(self, event_name: str) -> list[Event]:
        return [report for report in self.reports if report.get("event") == event_name]

    @functools.cached_property
    def live_intervals(self) -> list[tuple[float, float]]:
        states = itertools.pairwise([*self.list_reports("state"), {"time": self.end_time}])
        return [(state["time"], successor["time"]) for state, successor in states if state["state"] == "live"]


class History:
    def __init__(self, events: list[Event]) -> None:
        self.events: dict[str, list[Event]] = collections.defaultdict(list)
        self.received: dict[str, list[Event]] = collections.defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        self.events["fault"].sort(key=lambda fault: fault["start_time"])
        self.sent = {event["digest"]: event for event in self.events["sent"]}
        self.start_time: float = min(event["time"] for event in self.events["sent"])
        self.end_time: float = self.events["end"][0]["time"]
        # A page's last `sent` events are never written.
        for event in (event for event in self.events["received"] if event["time"] < self.end_time):
            self.received[event["receiver"]].append(event)
        self.runs = {event["pid"]: Run(event["process"], event["pid"], event["time"]) for event in self.events["start"]}
        for event in self.events["report"]:
            self.runs[event["pid"]].reports.append(event["fields"] | {"time": event["time"]})
        for event in self.events["stop"]:
            self.runs[event["pid"]].end_time, self.runs[event["pid"]].exit_code = event["time"], event["exit_code"]
        self.publishers = [run for run in self.runs.values() if run.name in PUBLISHERS]
        self.runs_by_name: dict[str, list[Run]] = collections.defaultdict(list)
        for run in self.runs.values():
            self.runs_by_name[run.name].append(run)

    def list_faults(self, start_time: float, end_time: float) -> list[Event]:
        return [
            fault for fault in self.events["fault"] if fault["start_time"] < end_time and start_time < fault["time"]
        ]

    def list_audio(self, receiver_name: str) -> list[tuple[float, Event]]:
        """Returns the arrival time and the `sent` event of each genuine audio frame of a receiver."""
        frames = ((event["time"], self.sent.get(event["digest"])) for event in self.received[receiver_name])
        return [(time, frame) for time, frame in frames if frame and frame["track"] == 0]

    def describe_time(self, time: float) -> str:
        faults = [fault for fault in self.events["fault"] if fault["start_time"] <= time][-2:]
        names = [fault["name"] for fault in faults if fault["time"] > faults[-1]["start_time"] - 1]
        return f"at {time - self.start_time:.1f} s, after {' and '.join(names) or 'the start'}"
