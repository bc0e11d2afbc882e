"""Judges the events of a record against P2 to P5 and the commands' exit codes, and runs the other CHECKS."""

import bisect
import itertools
from collections.abc import Iterator
from dataclasses import dataclass, field

from audience_checks import check_captions, check_questions, check_shown_questions, check_titles
from history import History
from loss_checks import check_gaps
from member_checks import check_links, check_responses, derive_link_removals
from outages import derive_outages
from record import Event
from text_checks import check_texts

MAX_LOCKOUT_S = 3
MAX_WAIT_S = 3
MIN_DECODED_PERCENT = 99
# P5 counts only the frames that arrive. This limit is for those that were sent, and is no promise of the product.
MAX_MISSING_PERCENT = 1
MAX_BROADCAST_AGE_S = 10
# The window of 2 s starts at the sealing, for which a live frame may wait 0.3 s.
MAX_CALL_AGE_S = 2.3
# A frame that was sent this long before an outage, a removal or the end may still have been on its way.
TRANSIT_S = 1
# For a shorter time, one missed keyframe exceeds MAX_MISSING_PERCENT.
MIN_STEADY_DURATION_S = 100
REMOVED_EXIT_CODE = 4
# The further checks, by the first word of their violations.
CHECKS = {
    "Loss": [check_gaps],
    "Member": [check_responses, check_links],
    "Text": [check_texts],
    "Caption": [check_captions],
    "Title": [check_titles],
    "Question": [check_shown_questions, check_questions],
}


@dataclass
class Verdict:
    """`violations` start with the name of their promise. `figures` has the worst value of each measure, and where."""

    violations: list[str] = field(default_factory=list)
    figures: dict[str, tuple[float, str]] = field(default_factory=dict)

    def add_figure(self, name: str, value: float, location: str, promise: str = "", limit: float = 0) -> None:
        self.figures[name] = max(self.figures.get(name, (value, location)), (value, location))
        if promise and value > limit:
            self.violations.append(f"{promise}: {name} is {value:.2f} for {location}")


def subtract_outages(start: float, end: float, outages: list[Event]) -> Iterator[tuple[float, float]]:
    """Yields the parts of the time from `start` to `end` that are outside the ordered `outages`."""
    for outage in outages:
        if outage["start_time"] < end and outage["time"] > start:
            yield start, max(start, outage["start_time"])
            start = min(end, max(start, outage["time"]))
    yield start, end


class Judge(History):
    def __init__(self, events: list[Event]) -> None:
        super().__init__(events)
        self.verdict = Verdict()
        self.outages = derive_outages(self)
        self.removals = {event["subscriber"]: event for event in self.events["removal"] + derive_link_removals(self)}

    def judge_record(self, category: str = "") -> Verdict:
        """With a `category`, it may leave out the violations that start with another word."""
        for name, checks in CHECKS.items():
            if category in ("", name):
                self.verdict.violations += [violation for check in checks for violation in check(self)]
        if category in CHECKS.keys() - {"Loss"}:
            return self.verdict
        self.check_key_reuse()
        self.check_exits()
        stop_times = {event["receiver"]: event["time"] for event in self.events["receiver_end"]}
        for receiver in self.events["receiver"]:
            deliveries = self.check_deliveries(receiver)
            removal = self.removals.get(receiver.get("subscriber", ""))
            if removal and deliveries:
                lockout_s = max(frame["time"] for _, frame in deliveries) - removal["time"]
                self.verdict.add_figure("lockout_s", lockout_s, receiver["receiver"], "P3", MAX_LOCKOUT_S)
            end_time = min(self.end_time, stop_times.get(receiver["receiver"], self.end_time))
            end_time = min(end_time, removal["request_time"]) if removal else end_time
            if receiver["time"] < end_time:
                for is_video in (False, True):
                    self.check_playback(receiver, deliveries, is_video, end_time)
        return self.verdict

    def check_key_reuse(self) -> None:
        """A sender's counters restart with it, so no key may belong to two of its runs."""
        owner_pids: dict[tuple[str, str], int] = {}
        for sample in self.events["keys"]:
            if any(
                owner_pids.setdefault((sample["process"], key), sample["pid"]) != sample["pid"]
                for key in sample["keys"]
            ):
                self.verdict.violations.append(f"P2: two runs of {sample['process']} hold the same key")

    def check_exits(self) -> None:
        subscribers = {event["receiver"]: event.get("subscriber") for event in self.events["receiver"]}
        for event in self.events["exit"]:
            removal = self.removals.get(subscribers.get(event["process"]) or "")
            if event["exit_code"] != REMOVED_EXIT_CODE or not removal or event["time"] < removal["request_time"]:
                self.verdict.violations.append(f"Exit: {event['process']} exited with {event['exit_code']}")
        self.verdict.violations += [f"Harness: {event['message']}" for event in self.events["harness_error"]]
        for event in self.events["file"]:
            if event["is_intact"] is False or (event["exit_code"] == 0 and not event["is_intact"]):
                self.verdict.violations.append(f"File: {event['name']} is altered, or was confirmed and is missing")
        self.verdict.violations += [f"Page: {event['message']}" for event in self.events["page_error"]]

    def check_deliveries(self, receiver: Event) -> list[tuple[float, Event]]:
        """Checks P4, and returns the arrival time and the `sent` event of each genuine frame."""
        name, sender = receiver["receiver"], receiver["sender"]
        pauses = [f for f in self.outages if f["action"] == "pause" and f["outage"] in receiver["dependencies"]]
        deliveries, last_positions = [], {False: (0, 0), True: (0, 0)}
        for event in self.received[name]:
            frame, time = self.sent.get(event["digest"]), event["time"]
            if not frame or frame["sender"] != sender:
                self.verdict.violations.append(f"P4: {name} got a frame that was never sent {self.describe_time(time)}")
                continue
            is_video, position = frame["track"] > 0, (frame["time"], frame["index"])
            if position <= last_positions[is_video]:
                self.verdict.violations.append(
                    f"P4: {name} got a repeated or reordered frame {self.describe_time(time)}"
                )
            last_positions[is_video] = max(position, last_positions[is_video])
            deliveries.append((time, frame))
            # A frame from before a pause of its sender or receiver may have waited before sealing or after opening.
            waits_s = (
                pause["time"] - pause["start_time"]
                for pause in pauses
                if frame["time"] < pause["time" if pause["outage"] == sender else "start_time"] < time
            )
            age_s = time - frame["time"] - sum(waits_s)
            figure, limit = ("age_s", MAX_BROADCAST_AGE_S) if sender == "publisher" else ("call_age_s", MAX_CALL_AGE_S)
            if age_s > min(limit, self.verdict.figures.get(figure, (0, ""))[0]):
                self.verdict.add_figure(figure, age_s, f"{name} {self.describe_time(time)}", "P4", limit)
        return deliveries

    def check_playback(
        self, receiver: Event, deliveries: list[tuple[float, Event]], is_video: bool, end_time: float
    ) -> None:
        """Checks P5 for one medium. It is not promised over TCP, so such a receiver only adds figures."""
        name, promise = receiver["receiver"], "" if receiver.get("is_tcp") else "P5"
        prefix = ("call_" if receiver["sender"] != "publisher" else "" if promise else "tcp_") + (
            "video" if is_video else "audio"
        )
        decoded: list[tuple[float, Event]] = []
        for time, frame in deliveries:
            previous = (decoded[-1][1]["track"], decoded[-1][1]["index"]) if decoded else None
            is_decodable = frame["is_keyframe"] or previous == (frame["track"], frame["index"] - 1)
            if (frame["track"] > 0) == is_video and is_decodable:
                decoded.append((time, frame))

        outages = [outage for outage in self.outages if outage["outage"] in receiver["dependencies"]]
        start_time = max(event["time"] for event in [receiver, *self.events["page_start"]] if event["receiver"] == name)
        times = [start_time, *(time for time, _ in decoded if start_time < time < end_time), end_time]
        for index, (previous_time, time) in enumerate(itertools.pairwise(times)):
            if index == 0 or time - previous_time > 0.3:
                wait_s = max(end - start for start, end in subtract_outages(previous_time, time, outages))
                figure = f"{prefix}_{'wait' if index else 'join'}_s"
                self.verdict.add_figure(figure, wait_s, f"{name} {self.describe_time(time)}", promise, MAX_WAIT_S)

        def is_judged(frame: Event) -> bool:
            index = bisect.bisect(outage_start_times, frame["time"] + TRANSIT_S)
            is_in_outage = index > 0 and frame["time"] < outage_end_times[index - 1] + MAX_WAIT_S
            return not is_in_outage and first_time <= frame["time"] < end_time - TRANSIT_S

        outage_start_times = [outage["start_time"] for outage in outages]
        outage_end_times = list(itertools.accumulate((outage["time"] for outage in outages), max))
        first_time = decoded[0][1]["time"] if decoded else end_time
        decoded_count = sum(is_judged(frame) for _, frame in decoded)
        arrived_count = sum(is_judged(frame) for _, frame in deliveries if (frame["track"] > 0) == is_video)
        if arrived_count:
            undecoded_percent = 100 - 100 * decoded_count / arrived_count
            self.verdict.add_figure(
                f"{prefix}_undecoded_percent", undecoded_percent, name, promise, 100 - MIN_DECODED_PERCENT
            )
        if end_time == self.end_time and end_time - start_time > MIN_STEADY_DURATION_S:
            frames = (frame for frame in self.events["sent"] if frame["sender"] == receiver["sender"])
            if sent_count := sum(frame["track"] == is_video and is_judged(frame) for frame in frames):
                figure, missing_percent = f"{prefix}_missing_percent", 100 - 100 * decoded_count / sent_count
                self.verdict.add_figure(figure, missing_percent, name, promise and "Loss", MAX_MISSING_PERCENT)
