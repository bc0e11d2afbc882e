"""Plants one violation at a time in a real record, to show that each check can fail."""

import re
import tempfile
from pathlib import Path

from judge import Judge
from record import Event
from request_defects import VIEWER, Defect, list_request_defects
from search import search_files


def list_frame_defects(judge: Judge) -> list[Defect]:
    received = judge.received[VIEWER]
    removal = next(event for event in judge.events["removal"] if event["subscriber"].startswith("joiner"))
    frames = [(event, judge.sent[event["digest"]]) for event in received if event["digest"] in judge.sent]
    audio = [event for event, frame in frames if frame["track"] == 0]
    video = [event for event, frame in frames if frame["track"] > 0]
    keyframes = [event for event, frame in frames if frame["track"] > 0 and frame["is_keyframe"]]
    sample = next(sample for sample in judge.events["keys"] if sample["keys"])
    late_frame = next(event for event, frame in frames if frame["time"] > removal["time"] + 3.01)
    last_time = judge.end_time - 0.1

    def select_period(selected: list[Event]) -> list[Event]:
        return [event for event in selected if last_time - 3.1 < event["time"] < last_time]

    def create_faults(*targets: str, action: str = "kill") -> list[Event]:
        fault = {"kind": "fault", "name": "", "action": action, "outage": "", "start_time": last_time - 4}
        return [fault | {"targets": [target], "time": last_time} for target in targets]

    stale_frame: Event = {"receiver": "late", "time": judge.sent[audio[0]["digest"]]["time"] + 10.1}
    late_receiver: Event = {"kind": "receiver", "sender": "publisher", "dependencies": [], **stale_frame}
    witness = [late_receiver, audio[-50] | {"receiver": "late"}]
    overlapping_faults = create_faults("relay-1", "relay-3", "roster-1", "distributor-1")
    lost_file = {"kind": "file", "time": last_time, "name": "", "exit_code": 0, "is_intact": None}
    defects: list[Defect] = [
        ("repeated key", "P2", [], [sample | {"pid": -1}]),
        ("frame after a removal", "P3", [], [late_frame | {"receiver": f"{removal['subscriber']}-last"}]),
        ("repeated frame", f"P4: {VIEWER} got a repeated", [], [audio[-1]]),
        ("reordered frame", f"P4: {VIEWER} got a repeated", [video[-2]], [video[-2]]),
        ("altered frame", f"P4: {VIEWER} got a frame that", [], [audio[-1] | {"digest": "0"}]),
        ("stale frame", "P4: age_s", [], [late_receiver, audio[0] | stale_frame]),
        ("late join", "P5: audio_join_s", [], [late_receiver | {"time": last_time - 3}]),
        ("gap in the audio", "P5: audio_wait_s", select_period(audio), []),
        ("gap in the video", "P5: video_wait_s", select_period(video), []),
        ("gap during a fault", "P5: audio_wait_s", select_period(audio), create_faults("relay-1")),
        ("gap during overlapping faults", "P5: audio_wait_s", select_period(audio), overlapping_faults),
        ("undecodable video", "P5: video_undecoded", keyframes[5::10], []),
        ("lost frame without a fault", "Loss: no cause", [audio[-50]], []),
        ("lost frame in a drain", "Loss: no cause", [audio[-50]], create_faults("relay-1", action="terminate")),
        ("lost frame without a report", "Loss: no report", [audio[-50]], [*witness, *create_faults("relay-1")]),
        ("crash", "Exit", [], [{"kind": "exit", "time": last_time, "process": VIEWER, "exit_code": 4}]),
        ("lost file", "File", [], [lost_file]),
    ]
    figures = judge.judge_record().figures
    # Each period of 30 pictures starts with a keyframe, so the others stay decodable.
    periods = [event for event, frame in frames if frame["track"] > 0 and frame["index"] // 30 % 20 == 0]
    for medium, removed_events in [("audio", audio[::50]), ("video", periods)]:
        if f"{medium}_missing_percent" in figures:
            defects.append((f"missing {medium}", f"Loss: {medium}_missing_percent", removed_events, []))
    return defects


def is_required(event: Event) -> bool:
    """Leaving out the other receivers, senders and members saves time."""
    return (
        bool(re.fullmatch(f"{VIEWER}|.*-last", event.get("receiver", VIEWER)))
        and (event["kind"] != "sent" or event["sender"] == "publisher")
        and event.get("member", "member-0") == "member-0"
        and not event.get("process", "").startswith(("member", "joiner"))
    )


def list_missed_defects(events: list[Event], secrets: dict[bytes, str]) -> list[str]:
    """Returns the defects that add no violation of the expected kind."""
    events = list(filter(is_required, events))
    judge = Judge(events)
    defects, missed_names = list_frame_defects(judge) + list_request_defects(judge), []
    print(f"planted defects: {len(defects)}")
    for name, prefix, removed_events, added_events in defects:
        removed_ids = set(map(id, removed_events))
        changed_events = [event for event in events if id(event) not in removed_ids] + added_events
        verdict = Judge(changed_events).judge_record(prefix.split(":")[0])
        new_violations = set(verdict.violations) - set(judge.verdict.violations)
        if not any(violation.startswith(prefix) for violation in new_violations):
            missed_names.append(name)
    with tempfile.NamedTemporaryFile() as file:
        for description, secret in {description: secret for secret, description in secrets.items()}.items():
            for offset in range(8):
                Path(file.name).write_bytes(bytes(offset) + secret)
                if not search_files([Path(file.name)], secrets):
                    missed_names.append(f"{description} at offset {offset}")
    return missed_names
