"""Judges the text of calls against docs/media.md#text-and-files."""

import collections
from collections.abc import Iterator

from history import History


def check_texts(history: History) -> Iterator[str]:
    texts = {event["text"]: event for event in history.events["text"]}
    arrived_texts = collections.defaultdict(list)
    for run in history.runs.values():
        for report in run.list_reports("text"):
            if (text := texts.get(report["text"])) and text["peer"] == run.name:
                arrived_texts[text["pid"]].append((report["time"], report["text"]))
            else:
                yield f"Text: {run.name} got a text that was not sent to it {history.describe_time(report['time'])}"
    for run in (history.runs[pid] for pid in {text["pid"] for text in texts.values()}):
        description = f"{run.name}, which started {history.describe_time(run.start_time)}"
        sent = [text for text, event in texts.items() if event["pid"] == run.pid]
        arrived = [text for _, text in sorted(arrived_texts[run.pid])]
        if arrived != [text for text in sent if text in arrived]:
            yield f"Text: repeated or reordered text from {description}"
        delivered_count = sum(report["item"] == "the text" for report in run.list_reports("delivered"))
        if len(set(arrived)) < (len(sent) if run.exit_code == 0 else delivered_count):
            yield f"Text: confirmed text is missing from {description}"
