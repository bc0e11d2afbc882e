"""Planted defects for membership, text, titles, captions and questions. Without such requests, a list is empty."""

import math

from audience_checks import list_commands, list_due_events
from history import History
from member_checks import derive_link_removals
from record import Event

# Its name, the start of the expected violation, the events that it removes and those that it adds.
Defect = tuple[str, str, list[Event], list[Event]]

VIEWER = "steady-0"


def list_reports(history: History, event_name: str, field_name: str) -> list[Event]:
    """Returns the `report` events of `event_name` that have a value in `field_name`."""
    reports = history.events["report"]
    return [it for it in reports if it["fields"].get("event") == event_name and it["fields"].get(field_name)]


def change_report(report: Event, **fields: object) -> Event:
    return report | {"fields": report["fields"] | fields}


def list_member_defects(history: History) -> list[Defect]:
    requests, time = history.events["member_request"], history.end_time + 100
    if not requests:
        return []
    removal = next(it for it in derive_link_removals(history) if it["time"] < history.end_time - 10)
    issue = next(request for request in requests if request["response"].get("link") == removal["subscriber"])
    frame = next(it for it in history.received[VIEWER] if history.sent[it["digest"]]["time"] > removal["time"] + 3.01)
    viewer = {"kind": "receiver", "time": math.inf, "receiver": "late", "sender": "publisher", "dependencies": []}
    late_events = [viewer | {"subscriber": removal["subscriber"]}, frame | {"receiver": "late"}]
    refusal = {"kind": "exit", "time": removal["request_time"] - 0.01, "process": "late", "exit_code": 4}

    def create_requests(*steps: tuple[str, int, Event]) -> list[Event]:
        """Returns consecutive requests. Each step has the operation, the offset of `event_time`, and the response."""
        return [
            issue
            | {"operation": operation, "event_time": int(time) + offset, "response": response}
            | {"start_time": time + index, "time": time + index + 0.5}
            for index, (operation, offset, response) in enumerate(steps)
        ]

    active, lapsed, link = {"status": "active"}, {"status": "lapsed"}, {"link": "planted"}
    sequences: list[tuple[str, str, list[tuple[str, int, Event]]]] = [
        ("activation that wins a tie", "wrong status", [("lapsed", 0, lapsed), ("active", 0, active)]),
        ("older lapse that wins", "wrong status", [("active", 1, active), ("lapsed", 0, lapsed)]),
        ("older event that undoes a removal", "wrong status", [("remove", 0, lapsed), ("active", -1, active)]),
        ("link of a lapsed member", "wrong status", [("lapsed", 0, lapsed), ("link", 0, link)]),
        ("replacement by the same link", "void", [("link", 0, link), ("replace-link", 0, link), ("link", 0, link)]),
        ("link that changes", "changed", [("active", 0, active), ("link", 0, link), ("link", 0, {"link": "other"})]),
    ]
    return [
        *((name, f"Member: {prefix}", [], create_requests(*steps)) for name, prefix, steps in sequences),
        ("failure without a fault", "Member: unexpected", [], [create_requests(("link", 0, {}))[0] | {"status": 503}]),
        ("frame for a void link", "P3", [], late_events),
        ("refusal of a valid link", "Exit", [], [late_events[0], refusal]),
    ]


def list_text_defects(history: History) -> list[Defect]:
    reports = list_reports(history, "text", "text")
    if not reports:
        return []
    first, second = [report for report in reports if report["process"] == "reporter"][:2]
    successful_pids = {run.pid for run in history.runs_by_name["file-source"] if run.exit_code == 0}
    text = next(event["text"] for event in history.events["text"] if event["pid"] in successful_pids)
    receipts = [it for it in list_reports(history, "delivered", "item") if it["pid"] in successful_pids]
    return [
        ("altered text", "Text: reporter got", [], [change_report(first, text="altered")]),
        ("text in another call", "Text: reporter got", [], [change_report(first, text=text)]),
        ("repeated text", "Text: repeated", [], [second]),
        ("reordered text", "Text: repeated", [first], [first | {"time": second["time"] + 0.001}]),
        ("lost text with a receipt", "Text: confirmed", [it for it in reports if it["process"] == "reporter"], []),
        (
            "lost text with exit code 0",
            "Text: confirmed",
            [it for it in reports if it["fields"]["text"] == text] + receipts,
            [],
        ),
    ]


def list_caption_defects(history: History) -> list[Defect]:
    """They include those of titles."""
    if not history.events["caption"]:
        return []
    titles = [title for run in history.publishers for title in list_commands(run, "title")]
    viewer = next(run for run in history.runs_by_name[VIEWER] if any(list_due_events(history, run, titles)))
    captions, infos = (
        [report for report in list_reports(history, event_name, field_name) if report["pid"] == viewer.pid]
        for event_name, field_name in [("caption", "text"), ("info", "title")]
    )
    title, _ = next(list_due_events(history, viewer, titles))
    info = next(info for info in infos if info["fields"]["title"] == title["text"])
    command = info | {"pid": title["pid"], "fields": {"event": "moderated", "command": "title 0"}}
    return [
        ("altered caption", "Caption: unsent", [], [change_report(captions[0], text="altered")]),
        ("repeated caption", "Caption: unsent", [], [captions[0]]),
        ("lost captions", "Caption: missing", captions, []),
        ("altered title", "Title: unsent", [], [change_report(info, title="altered")]),
        ("earlier title", "Title: reordered", [], [command, info, change_report(info, title="0")]),
        ("lost titles", "Title: missing", infos, [change_report(info, title="")]),
        ("question that nobody showed", "Question: shown", [], [change_report(info, shown_question="unmoderated")]),
    ]


def list_question_defects(history: History) -> list[Defect]:
    if not history.events["question"]:
        return []
    states = list_reports(history, "question", "question_state")
    receipt = next(report for report in states if report["fields"]["question_state"] == "received")
    asker, pid = receipt["process"], receipt["pid"]
    text = next(event["text"] for event in history.events["question"] if event["asker"] == asker)
    prints = [report for report in list_reports(history, "question", "text") if report["fields"]["text"] == text]
    stop = next(event for event in history.events["stop"] if event["pid"] == pid)
    removal = {"kind": "removal", "subscriber": asker, "time": prints[0]["time"] - 3.01, "request_time": 0}
    # The question is queued long before the first fault.
    queued = change_report(receipt, question_state="queued") | {"time": history.start_time - 100}
    return [
        ("altered question", "Question: unsent", [], [change_report(prints[0], text="altered")]),
        ("repeated question", "Question: unsent", [], [prints[0]]),
        ("question after a removal", "Question: from a removed", [], [removal]),
        ("false receipt", "Question: received", prints, []),
        ("lost queue", "Question: lost", prints, [queued]),
        ("false exit code of an asker", "Question: exit code", [], [stop | {"exit_code": 3}]),
    ]


def list_request_defects(history: History) -> list[Defect]:
    functions = [list_member_defects, list_text_defects, list_caption_defects, list_question_defects]
    return [defect for function in functions for defect in function(history)]
