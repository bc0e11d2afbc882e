"""Plants one violation at a time in a real record, to show that each check can fail."""

import re
import tempfile
from pathlib import Path

from judge import Judge
from record import Event
from search import search_files

VIEWER = "steady-0"


def list_defects(events: list[Event]) -> list[tuple[str, str, list[Event]]]:
    """Returns the name of each defect, the start of the expected violation, and the changed record."""
    judge = Judge(events)
    received, removal = judge.received[VIEWER], judge.events["removal"][0]
    frames = [(event, judge.sent[event["digest"]]) for event in received if event["digest"] in judge.sent]
    audio = [event for event, frame in frames if frame["track"] == 0]
    video = [event for event, frame in frames if frame["track"] > 0]
    keyframes = [event for event, frame in frames if frame["track"] > 0 and frame["is_keyframe"]]
    sample = next(sample for sample in judge.events["keys"] if sample["keys"])
    late_frame = next(event for event, frame in frames if frame["time"] > removal["time"] + 3.01)
    last_time = judge.end_time - 0.1

    def remove_events(removed: list[Event]) -> list[Event]:
        removed_ids = set(map(id, removed))
        return [event for event in events if id(event) not in removed_ids]

    def select_period(selected: list[Event], end_time: float) -> list[Event]:
        return [event for event in selected if end_time - 3.1 < event["time"] < end_time]

    plain_fault: Event = {"kind": "fault", "name": "", "action": "kill", "outage": ""}
    plain_fault |= {"start_time": last_time - 4, "time": last_time}
    stale_frame: Event = {"receiver": "late", "time": judge.sent[audio[0]["digest"]]["time"] + 10.1}
    late_receiver: Event = {"kind": "receiver", "sender": "publisher", "dependencies": [], **stale_frame}
    return [
        ("repeated key", "P2", [*events, sample | {"pid": -1}]),
        ("frame after a removal", "P3", [*events, late_frame | {"receiver": f"{removal['subscriber']}-last"}]),
        ("repeated frame", f"P4: {VIEWER} got a repeated", [*events, audio[-1]]),
        ("reordered frame", f"P4: {VIEWER} got a repeated", [*remove_events([video[-2]]), video[-2]]),
        ("altered frame", f"P4: {VIEWER} got a frame that", [*events, audio[-1] | {"digest": "0"}]),
        ("stale frame", "P4: age_s", [*events, late_receiver, audio[0] | stale_frame]),
        ("late join", "P5: audio_join_s", [*events, late_receiver | {"time": last_time - 3}]),
        ("gap in the audio", "P5: audio_wait_s", remove_events(select_period(audio, last_time))),
        ("gap in the video", "P5: video_wait_s", remove_events(select_period(video, last_time))),
        ("gap during a fault", "P5: audio_wait_s", [*remove_events(select_period(audio, last_time)), plain_fault]),
        ("undecodable video", "P5: video_undecoded", remove_events(keyframes[5::10])),
        ("crash", "Exit", [*events, {"kind": "exit", "time": last_time, "process": VIEWER, "exit_code": 4}]),
        (
            "lost file",
            "File",
            [*events, {"kind": "file", "time": last_time, "name": "", "exit_code": 0, "is_intact": None}],
        ),
    ]


def list_missed_defects(events: list[Event], secrets: dict[bytes, str]) -> list[str]:
    """Returns the defects that add no violation of the expected kind."""
    # Leaving out the other receivers saves time.
    events = [event for event in events if re.fullmatch(f"{VIEWER}|.*-last", event.get("receiver", VIEWER))]
    violations = Judge(events).judge_record().violations
    missed_names = []
    for name, prefix, changed_events in list_defects(events):
        new_violations = set(Judge(changed_events).judge_record().violations) - set(violations)
        if not any(violation.startswith(prefix) for violation in new_violations):
            missed_names.append(name)
    with tempfile.NamedTemporaryFile() as file:
        for description, secret in {description: secret for secret, description in secrets.items()}.items():
            for offset in range(8):
                Path(file.name).write_bytes(bytes(offset) + secret)
                if not search_files([Path(file.name)], secrets):
                    missed_names.append(f"{description} at offset {offset}")
    return missed_names
