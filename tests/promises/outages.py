"""Derives the times at which P5's clock stops, from single faults and from those that overlap."""

import itertools
from collections.abc import Iterator

from history import History
from record import RELAY_ZONES, ROSTER_NODES, Event

# A standby takes over after this long without a publisher.
TAKEOVER_S = 1


def list_group_outages(faults: list[Event], name: str, members: set[str], min_count: int) -> Iterator[Event]:
    """Yields the outage `name` for each interval in which `faults` affect at least `min_count` of `members`."""
    faults = [fault for fault in faults if members & set(fault["targets"])]
    times = sorted({fault[key] for fault in faults for key in ("start_time", "time")})
    for start_time, end_time in itertools.pairwise(times):
        active_faults = [fault for fault in faults if fault["start_time"] <= start_time < fault["time"]]
        if len(members & {target for fault in active_faults for target in fault["targets"]}) >= min_count:
            yield {"outage": name, "action": active_faults[0]["action"], "start_time": start_time, "time": end_time}


def list_takeovers(history: History) -> Iterator[Event]:
    """Yields an outage for the first TAKEOVER_S of each fault of a publisher that was live."""
    for fault, run in itertools.product(history.events["fault"], history.publishers):
        start_time = fault["start_time"]
        if run.name in fault["targets"] and any(start <= start_time <= end for start, end in run.live_intervals):
            end_time = min(fault["time"], start_time + TAKEOVER_S)
            yield {"outage": "publisher", "action": "takeover", "start_time": start_time, "time": end_time}


def derive_outages(history: History) -> list[Event]:
    """Returns the outages in the order of their starts. No other overlap of faults stops the clock."""
    faults, publisher_names = history.events["fault"], {run.name for run in history.publishers}
    outages = [
        *(fault for fault in faults if fault["outage"]),
        *list_group_outages(faults, "roster", set(ROSTER_NODES), len(ROSTER_NODES) // 2 + 1),
        *list_group_outages(faults, "relays", set(RELAY_ZONES), len(RELAY_ZONES)),
        *list_group_outages(faults, "publisher", publisher_names, len(publisher_names)),
        *list_takeovers(history),
    ]
    return sorted(outages, key=lambda outage: outage["start_time"])
