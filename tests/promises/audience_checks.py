"""Judges titles, captions and questions against docs/audience.md."""

import bisect
import collections
import itertools
import math
from collections.abc import Iterator

from history import History, Run
from record import DISTRIBUTORS, PUBLISHERS, Event

MAX_LOCKOUT_S = 3
# Titles and captions are repeated each second. A viewer that gets all audio of this long must get them.
REPETITION_S = 2.5
AUDIO_FRAMES_PER_S = 50
# A question that is not printed is lost once its asker has waited this long, or has left it queued for this long.
MAX_QUESTION_DELAY_S = 55
UNDELIVERED_EXIT_CODE = 3


def get_number(text: str) -> int:
    return int(text.split()[-1])


def list_commands(publisher: Run, verb: str) -> list[Event]:
    """Returns the `pid`, the `time` and the argument `text` of each moderation command with `verb`."""
    reports = ((report, report["command"].partition(" ")) for report in publisher.list_reports("moderated"))
    return [{"pid": publisher.pid, "time": it["time"], "text": words[2]} for it, words in reports if words[0] == verb]


def list_due_events(history: History, viewer: Run, events: list[Event]) -> Iterator[tuple[Event, float]]:
    """Yields those `events` of the only live publisher that `viewer` must have got, with the deadline of each."""
    audio = [it for it in history.list_audio(viewer.name) if viewer.start_time < it[0] < viewer.end_time]
    send_times = [frame["time"] for _, frame in audio]
    live_intervals = [(run.pid, start, end) for run in history.publishers for start, end in run.live_intervals]
    for event in events:
        start_time, end_time = event["time"], event["time"] + REPETITION_S
        end_index = bisect.bisect(send_times, end_time)
        is_playing = end_index - bisect.bisect(send_times, start_time) >= REPETITION_S * AUDIO_FRAMES_PER_S - 1
        if is_playing and end_index < len(audio):
            intervals = [it for it in live_intervals if it[1] < end_time + 1 and start_time - 1 < it[2]]
            if [(pid, start < start_time, end_time < end) for pid, start, end in intervals] == [(event["pid"], 1, 1)]:
                yield event, audio[end_index][0] + 0.5


def check_captions(history: History) -> Iterator[str]:
    sent_texts = {event["text"] for event in history.events["caption"]}
    for viewer in (run for run in history.runs.values() if run.name.startswith(("steady-0", "steady-1", "asker"))):
        texts = set()
        for report in viewer.list_reports("caption"):
            if report["text"] not in sent_texts or report["text"] in texts:
                yield f"Caption: unsent or repeated at {viewer.name} {history.describe_time(report['time'])}"
            texts.add(report["text"])
        for event, _ in list_due_events(history, viewer, history.events["caption"]):
            if event["text"] not in texts:
                yield f"Caption: missing at {viewer.name} {history.describe_time(event['time'])}"


def check_titles(history: History) -> Iterator[str]:
    titles = {event["text"]: event for run in history.publishers for event in list_commands(run, "title")}
    for viewer in (run for run in history.runs.values() if run.list_reports("info")):
        reports = [report for report in viewer.list_reports("info") if report["title"]]
        for report in (report for report in reports if report["title"] not in titles):
            yield f"Title: unsent at {viewer.name} {history.describe_time(report['time'])}"
        shown = [(report["time"], titles[report["title"]]) for report in reports if report["title"] in titles]
        for (_, previous), (time, title) in itertools.pairwise(shown):
            if title["pid"] == previous["pid"] and get_number(title["text"]) < get_number(previous["text"]):
                yield f"Title: reordered at {viewer.name} {history.describe_time(time)}"
        for event, deadline in list_due_events(history, viewer, list(titles.values())):
            own_titles = (title for time, title in shown if time < deadline and title["pid"] == event["pid"])
            if all(title["time"] < event["time"] for title in own_titles):
                yield f"Title: missing at {viewer.name} {history.describe_time(event['time'])}"


def check_shown_questions(history: History) -> Iterator[str]:
    shown_texts: set[str | None] = {None}
    for run in history.publishers:
        numbers = {get_number(command["text"]) for command in list_commands(run, "show")}
        shown_texts |= {report["text"] for report in run.list_reports("question") if report["number"] in numbers}
    for viewer in history.runs.values():
        for report in (it for it in viewer.list_reports("info") if it["shown_question"] not in shown_texts):
            yield f"Question: shown without a command at {viewer.name} {history.describe_time(report['time'])}"


def is_question_overdue(history: History, asker: Run) -> bool:
    """A present asker repeats its question. Otherwise that lasts as long as the process that has queued it."""
    states = asker.list_reports("question")
    if min(asker.end_time, history.end_time) - asker.start_time > MAX_QUESTION_DELAY_S:
        return True
    if not states or states[-1]["question_state"] != "queued":
        return False
    deadline = states[-1]["time"] + MAX_QUESTION_DELAY_S
    faults = [it for it in history.list_faults(states[-1]["time"], deadline) if it["action"] in ("kill", "reload")]
    return deadline < history.end_time and not any({*DISTRIBUTORS, *PUBLISHERS} & set(it["targets"]) for it in faults)


def check_questions(history: History) -> Iterator[str]:
    askers = {event["text"]: event["asker"] for event in history.events["question"]}
    removal_times = {event["subscriber"]: event["time"] for event in history.events["removal"]}
    printing_pids: dict[str, list[int]] = collections.defaultdict(list)
    for publisher in history.publishers:
        for report in publisher.list_reports("question"):
            text, description = report["text"], f"{publisher.name} {history.describe_time(report['time'])}"
            if text not in askers or publisher.pid in printing_pids[text]:
                yield f"Question: unsent or repeated at {description}"
            elif report["time"] > removal_times.get(askers[text], math.inf) + MAX_LOCKOUT_S:
                yield f"Question: from a removed subscriber at {description}"
            printing_pids[text].append(publisher.pid)
    for text, asker in ((text, run) for text, name in askers.items() for run in history.runs_by_name[name]):
        state = [None, *(report["question_state"] for report in asker.list_reports("question"))][-1]
        description = f"{asker.name}, which started {history.describe_time(asker.start_time)}"
        if state == "received" and not printing_pids[text]:
            yield f"Question: received and not printed for {description}"
        if not printing_pids[text] and asker.name not in removal_times and is_question_overdue(history, asker):
            yield f"Question: lost in the state {state} for {description}"
        expected_exit_code = 0 if state in ("queued", "received") else UNDELIVERED_EXIT_CODE
        if asker.end_time < history.end_time and asker.exit_code != expected_exit_code:
            yield f"Question: exit code {asker.exit_code} in the state {state} for {description}"
