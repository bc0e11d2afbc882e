"""Judges the responses of the membership service against docs/membership.md, and derives when each link is void."""

import collections
import itertools
import math
from collections.abc import Iterator

from history import History
from record import ROSTER_NODES, Event

# The writes of a request without a confirmation may land this long after it has failed.
UNCONFIRMED_S = 25
# A request may fail this long after a fault of its instance or of the roster.
RECOVERY_S = 5


def group_requests(history: History) -> list[list[Event]]:
    """Returns the requests of each member, in the order of their responses."""
    requests = collections.defaultdict(list)
    for request in history.events["member_request"]:
        requests[request["member"]].append(request)
    return list(requests.values())


def list_confirmed(requests: list[Event], end_time: float) -> list[Event]:
    return [request for request in requests if request["status"] == 200 and request["time"] < end_time]


def get_newest_time(requests: list[Event], operations: list[str], removal_field: str = "time") -> int:
    """Returns the latest `event_time` among `operations`, or 0. That of a removal is its `removal_field`."""
    selected = (request for request in requests if request["operation"] in operations)
    return max((int(request.get("event_time") or request[removal_field]) for request in selected), default=0)


def can_void_links(request: Event, requests: list[Event]) -> bool:
    """An event that a confirmed one has superseded must void nothing."""
    earlier = list_confirmed(requests, request["start_time"])
    if request["operation"] == "replace-link":
        return bool(request["event_time"] > get_newest_time(earlier, ["replace-link"]))
    if request["operation"] == "lapsed" and request["event_time"] >= get_newest_time(earlier, ["active"]):
        return True
    return bool(request["response"].get("status") == "lapsed")


def must_void_links(request: Event, requests: list[Event]) -> bool:
    """Returns whether `request` confirms that every link from before its start is void."""
    if request["operation"] == "replace-link" and request["status"] == 200:
        others = [other for other in requests if other is not request and other["start_time"] < request["time"]]
        return bool(request["event_time"] > get_newest_time(others, ["replace-link"]))
    return bool(request["status"] == 200 and request["response"].get("status") == "lapsed")


def derive_link_removals(history: History) -> list[Event]:
    """Returns a `removal` for each link: void from `time` on, and valid until `request_time`. Both can be infinite."""
    removals = []
    for requests in group_requests(history):
        certain = [request for request in requests if must_void_links(request, requests)]
        possible = [request for request in requests if can_void_links(request, requests)]
        for link in {request["response"].get("link") for request in requests} - {None}:
            issues = [request for request in requests if request["response"].get("link") == link]
            times = (request["time"] for request in certain if request["start_time"] > issues[0]["time"])
            last_issue_time = max(request["start_time"] for request in issues)
            request_times = (
                request["start_time"]
                for request in possible
                if request["time"] + UNCONFIRMED_S * (request["status"] != 200) > last_issue_time
            )
            time = min(times, default=math.inf)
            removals.append({"subscriber": link, "time": time, "request_time": min([time, *request_times])})
    return removals


def list_allowed_statuses(request: Event, requests: list[Event]) -> set[str]:
    """The newest event decides, of the confirmed ones and of any subset of the unconfirmed and concurrent ones."""
    certain = [*list_confirmed(requests, request["start_time"]), request]
    possible = [other for other in requests if other["start_time"] < request["time"]]
    activation_time = get_newest_time(certain, ["active"])
    lapse_time = get_newest_time(certain, ["lapsed", "remove"], "start_time")
    conditions = {
        "active": get_newest_time(possible, ["active"]) > lapse_time,
        "lapsed": get_newest_time(possible, ["lapsed", "remove"]) >= max(1, activation_time),
        "unknown": not activation_time and not lapse_time,
    }
    return {status for status, is_allowed in conditions.items() if is_allowed}


def check_responses(history: History) -> Iterator[str]:
    for requests in group_requests(history):
        for request in (request for request in requests if request["operation"] != "remove"):
            description = f"{request['operation']} of {request['member']} {history.describe_time(request['time'])}"
            if request["status"] in (200, 404, 409):
                status = {404: "unknown", 409: "lapsed"}.get(request["status"], request["response"].get("status"))
                if (status or "active") not in list_allowed_statuses(request, requests):
                    yield f"Member: wrong status {status or 'active'} for {description}"
                continue
            faults = history.list_faults(request["start_time"] - RECOVERY_S, request["time"])
            has_cause = any({request["instance"], *ROSTER_NODES} & set(fault["targets"]) for fault in faults)
            if request["status"] not in (0, 503) or not has_cause:
                yield f"Member: unexpected failure {request['status']} {request['response']} for {description}"


def check_links(history: History) -> Iterator[str]:
    removals = {removal["subscriber"]: removal for removal in derive_link_removals(history)}
    for requests in group_requests(history):
        issues = [(request, removals[link]) for request in requests if (link := request["response"].get("link"))]
        for request, removal in issues:
            if removal["time"] < request["start_time"]:
                yield f"Member: void link for {request['member']} {history.describe_time(request['time'])}"
        for (_, previous), (request, removal) in itertools.pairwise(issues):
            if removal is not previous and request["time"] < min(previous["request_time"], removal["request_time"]):
                yield f"Member: changed link for {request['member']} {history.describe_time(request['time'])}"
