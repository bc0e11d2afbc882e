#!/usr/bin/env python3
"""Prints where the time of a run went, as Markdown, from the file of `blindrelay bench merge --trace`.

docs/testbed.md explains the tables. A machine is a shard, and all times in the trace are in microseconds.
"""

import argparse
import bisect
import collections
import dataclasses
import json
import math
import statistics
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

Shard = dict[str, Any]
# The time, the name and the relay's index, if the milestone has one.
Milestone = tuple[int, str, int | None]

STAGES = ("timeout", "QUIC", "link", "announcement", "admission", "media", "key", "keyframe")
CPU_STATES = ("user", "system", "interrupt", "disk", "steal", "idle")
MAX_WAIT_US = 3_000_000
SELECTION_US = 2_000_000
# A client runs up to 40 ms ahead of the clock or behind it.
EVENT_TOLERANCE_US = 100_000
LISTED_MACHINE_COUNT = 3


@dataclasses.dataclass
class Request:
    """One join, call setup, resumption or removal."""

    shard_index: int
    start: int
    end: int
    member: str = ""
    link: str = ""
    stage_us: dict[str, int] = dataclasses.field(default_factory=dict)

    @property
    def duration(self) -> int:
        return self.end - self.start


@dataclasses.dataclass
class Phase:
    """The requests that one part of the scenario causes. The last of them cannot start before `offered_end`."""

    name: str
    start: int
    offered_end: int
    requests: list[Request] = dataclasses.field(default_factory=list)


def get_quantile(values: Iterable[float], quantile: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(quantile * len(ordered)) - 1)]


def format_member(member: dict[str, int]) -> str:
    return "".join(f"{kind.lower()}-{index}" for kind, index in member.items())


def read_milestones(shard: Shard) -> dict[str, list[Milestone]]:
    clients: dict[str, list[Milestone]] = collections.defaultdict(list)
    for member, milestones in shard["clients"]:
        for time, milestone in milestones:
            name, relay = (milestone, None) if isinstance(milestone, str) else next(iter(milestone.items()))
            clients[format_member(member)].append((time, name, relay))
    return clients


def split_wait(milestones: Sequence[Milestone], start: int, frame_time: int, end: int) -> dict[str, int]:
    """Divides start..end among STAGES. `frame_time` is that of the first accepted frame.

    A stage ends with its milestone, and is empty if that does not follow those of all earlier stages.
    """

    def find_time(name: str, relay: int | None = None) -> int:
        times = [it[0] for it in milestones if it[1:] == (name, relay) and it[0] <= frame_time]
        return max(times, default=start)

    # A client selects a relay only once that has delivered for a while, so after its first frame.
    answered = {relay for time, name, relay in milestones if name == "answer" and start < time <= frame_time}
    selected = [relay for time, name, relay in milestones if name == "relay" and start < time <= end + SELECTION_US]
    relay = next((relay for relay in selected if relay in answered), -1)
    boundaries = [find_time("contact", relay), find_time("tunnel", relay), find_time("answer", relay)]
    boundaries += [find_time("announcement"), find_time("admission")]
    # Without a pause in the arrivals or frames, the client only waited for newer media.
    has_pause = find_time("frame") > start
    boundaries += [find_time("arrival") if has_pause else frame_time, frame_time, end]
    stage_us, previous = {}, start
    for stage, boundary in zip(STAGES, boundaries, strict=True):
        stage_us[stage] = max(0, boundary - previous)
        previous += stage_us[stage]
    return stage_us


def list_phases(shards: Sequence[Shard]) -> list[Phase]:
    first = shards[0]
    events = first["events"]
    scheduled_times = {time for time, _ in first["interruptions"]}
    phases: dict[tuple[str, int], Phase] = {}

    def add_request(kind: str, period: tuple[str, int, int], request: Request) -> None:
        name, start, end = period
        phases.setdefault((kind, start), Phase(f"{name}: {kind}", start, end)).requests.append(request)

    def find_period(action: str, time: int) -> tuple[str, int, int]:
        for event in events:
            margin = EVENT_TOLERANCE_US if action == "remove" else 0
            if event["action"] == action and event["start"] - margin <= time <= event["end"] + margin:
                return event["description"], event["start"], event["end"]
        if action != "remove" and time <= first["ramp_end"]:
            return "ramp", 0, first["ramp_end"]
        return "churn", first["ramp_end"] + 1, first["end"]

    def name_interruption(time: int) -> tuple[str, int, int]:
        faults = [event for event in events if event["action"] == "fault" and event["start"] <= time]
        fault = max(faults, key=lambda event: event["start"])
        # An unscheduled interruption, such as a rebinding, has the time at which each client's generator applied it.
        start = time if time in scheduled_times else fault["start"]
        return fault["description"], start, start

    for shard in shards:
        index, clients, links = shard["shard_index"], read_milestones(shard), [*shard["links"], "default"]
        for member, link, kind, start, end, _ in shard["waits"]:
            if kind == "join":
                name = format_member(member)
                frames = [time for time, it, _ in clients[name] if it == "frame" and start <= time <= end]
                stage_us = split_wait(clients[name], start, min(frames, default=end), end)
                request = Request(index, start, end, name, links[link], stage_us)
                if "Viewer" in member:
                    add_request("joins", find_period("join", start), request)
                else:
                    add_request("call setups", find_period("call", start), request)
        for member, link, start, resume_ms, video_ms in shard["resumptions"]:
            name, frame_time = format_member(member), start + 1000 * resume_ms
            ends = {"viewers" if "Viewer" in member else "calls": frame_time}
            if "Viewer" in member and video_ms is not None:
                ends["viewers' video"] = start + 1000 * video_ms
            for kind, end in ends.items():
                stage_us = split_wait(clients[name], start, frame_time, end)
                request = Request(index, start, end, name, links[link], stage_us)
                add_request(kind, name_interruption(start), request)
        for start, end in shard["removals"]:
            add_request("removals", find_period("remove", start), Request(index, start, end or shard["end"]))
    return sorted(phases.values(), key=lambda phase: (phase.start, phase.name))


def measure_machine(shard: Shard, start: int, end: int) -> collections.Counter[str]:
    """Returns the increase of the machine's counters over the samples that cover start..end."""
    samples = shard["machine_samples"]
    times = [sample["time"] for sample in samples]
    samples = samples[max(0, bisect.bisect_right(times, start) - 1) : bisect.bisect_left(times, end) + 1]
    totals: collections.Counter[str] = collections.Counter()
    for earlier, later in zip(samples, samples[1:], strict=False):
        for state in CPU_STATES:
            totals[state] += later["cpu_ms"][state] - earlier["cpu_ms"][state]
        for key in ("time", "sent_bytes", "received_bytes", "disk_stall_ms"):
            totals[key] += later[key] - earlier[key]
        # A process that exits takes its time with it.
        totals["other"] += max(0, later["other_process_ms"] - earlier["other_process_ms"])
        previous = {process["process_id"]: process for process in earlier["processes"]}
        for process in later["processes"]:
            for key in ("user_ms", "system_ms", "run_queue_ms"):
                earlier_ms = previous.get(process["process_id"], {}).get(key, 0)
                # The run queue time of a thread vanishes with it.
                totals[f"{process['role']} {key}"] += max(0, process[key] - earlier_ms)
    totals["total"] = max(1, sum(totals[state] for state in CPU_STATES))
    return totals


def format_cpu(totals: collections.Counter[str]) -> list[str]:
    """Returns the cells of CPU_COLUMNS, as percentages of all CPU time."""
    user_ms = {role: totals[f"{role} user_ms"] for role in ("Relay", "Roster", "Distributor", "Publisher", "Generator")}
    system_ms = {role: totals[f"{role} system_ms"] for role in user_ms}
    parts = [
        sum(user_ms.values()) - user_ms["Generator"],
        sum(system_ms.values()) - system_ms["Generator"],
        user_ms["Generator"],
        system_ms["Generator"],
        *(totals[key] for key in ("other", "disk", "steal", "idle", "interrupt")),
    ]
    return [f"{100 * part / totals['total']:.1f}" for part in parts]


CPU_COLUMNS = ["Servers: user", "kernel", "Generator: user", "kernel", "Other processes", "Disk", "Steal", "Idle"]
CPU_COLUMNS += ["(Interrupts)"]


def print_table(title: str, columns: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"## {title}\n")
    for row in [columns, ["---"] * len(columns), *rows]:
        print("|", " | ".join(map(str, row)), "|")
    print()


def find_machine_ends(phase: Phase) -> dict[int, int]:
    """Returns when each machine with requests in `phase` had finished the last one."""
    ends: dict[int, int] = {}
    for request in phase.requests:
        ends[request.shard_index] = max(request.end, ends.get(request.shard_index, 0))
    return ends


def summarize_times(phase: Phase) -> list[object]:
    ends, durations = find_machine_ends(phase).values(), [request.duration for request in phase.requests]
    return [
        phase.name,
        f"{(phase.offered_end - phase.start) / 1e6:.0f}",
        len(ends),
        *(f"{(get_quantile(ends, quantile) - phase.start) / 1e6:.2f}" for quantile in (0.5, 0.9, 1)),
        len(durations),
        *(f"{get_quantile(durations, quantile) / 1e3:.0f}" for quantile in (0.5, 0.99, 1)),
        sum(duration > MAX_WAIT_US for duration in durations),
    ]


def summarize_stages(name: str, requests: Sequence[Request]) -> list[object]:
    means = [statistics.fmean(request.stage_us[stage] for request in requests) / 1e3 for stage in STAGES]
    return [name, *(f"{mean:.0f}" for mean in (sum(means), *means))]


def list_stage_rows(phase: Phase) -> list[list[object]]:
    requests = sorted(phase.requests, key=lambda request: request.duration)
    if not requests[0].stage_us:
        return []
    return [
        summarize_stages(f"{phase.name}, fastest 90%", requests[: math.ceil(0.9 * len(requests))]),
        summarize_stages("slowest 1%", requests[int(0.99 * len(requests)) :]),
    ]


def summarize_cpu(name: str, shards: Iterable[Shard], start: int, end: int) -> list[object]:
    totals = sum((measure_machine(shard, start, end) for shard in shards), collections.Counter[str]())
    totals["total"] = max(1, totals["total"])
    return [name, *format_cpu(totals), f"{8 * totals['sent_bytes'] / max(1, totals['time']):.0f}"]


def describe_last_machine(phase: Phase, shard: Shard) -> list[object]:
    requests = [request for request in phase.requests if request.shard_index == shard["shard_index"]]
    last = max(requests, key=lambda request: request.end)
    totals = measure_machine(shard, last.start, last.end)
    lags = shard["generator_lag_timeline_ms"][last.start // 1_000_000 : last.end // 1_000_000 + 1]
    stages = ", ".join(f"{stage} {us // 1000}" for stage, us in last.stage_us.items() if us >= last.duration / 10 > 0)
    duration_ms = max(1, totals["time"] / 1e3)
    relay_ms = totals["Relay user_ms"] + totals["Relay system_ms"]
    return [
        phase.name,
        shard["shard_index"],
        f"{(last.end - phase.start) / 1e6:.2f}",
        len(requests),
        f"{get_quantile((request.duration for request in requests), 0.5) / 1e3:.0f}",
        *(f"{100 * totals[state] / totals['total']:.0f}" for state in ("idle", "steal")),
        f"{relay_ms / duration_ms:.2f}; {totals['Relay run_queue_ms'] / duration_ms:.2f}",
        max(lags, default=0),
        f"{last.member} {last.link} {stages}".strip(),
    ]


def print_summary(shards: Sequence[Shard]) -> None:
    phases, by_index = list_phases(shards), {shard["shard_index"]: shard for shard in shards}
    columns = ["Phase", "Offered for, s", "Machines", "Half done, s", "90%", "Last", "Requests", "p50, ms", "p99"]
    print_table("Times", [*columns, "Max", "Over 3 s"], map(summarize_times, phases))
    stage_rows = [row for phase in phases for row in list_stage_rows(phase)]
    print_table("What requests waited for, mean ms", ["Phase", "Total", *STAGES], stage_rows)

    cpu_rows, last_rows = [], []
    server_shards = [shard for shard in shards if not shard["clients"]]
    for phase in phases:
        ends = find_machine_ends(phase)
        end = int(get_quantile(ends.values(), 0.9))
        cpu_rows.append(summarize_cpu(phase.name, (by_index[index] for index in ends), phase.start, end))
        if server_shards:
            cpu_rows.append(summarize_cpu("machines without clients", server_shards, phase.start, end))
        # The churn lasts until the run ends, so no machine is last.
        if phase.offered_end < shards[0]["end"]:
            last_indexes = sorted(ends, key=lambda index: -ends[index])[:LISTED_MACHINE_COUNT]
            last_rows += [describe_last_machine(phase, by_index[index]) for index in last_indexes]
    print_table("CPU time until 90% of the machines were done, %", ["Phase", *CPU_COLUMNS, "Sent, Mbit/s"], cpu_rows)
    columns = ["Phase", "Machine", "Done, s", "Requests", "p50, ms", "Idle, %", "Steal, %"]
    columns += ["Relays' cores: running; runnable", "Generator's lag, ms", "Last request, ms"]
    print_table("The last machines, during their last request", columns, last_rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace_path", type=Path, metavar="TRACE.jsonl")
    with parser.parse_args().trace_path.open(encoding="utf-8") as lines:
        print_summary([json.loads(line) for line in lines])


if __name__ == "__main__":
    main()
