"""Judges each gap in the audio of a command: it must have a cause, and a viewer must report it."""

import bisect
import itertools
from collections.abc import Iterator

from history import History

# A fault can cost the frames that were sent this long before its start, or after its end.
TRANSIT_S = 2
RECOVERY_S = 3
# The report of a gap and the frame after it are read from different pipes.
REPORT_TOLERANCE_S = 0.5


def check_gaps(history: History) -> Iterator[str]:
    # A sender may drop its input, which is no gap. It has not dropped a frame that any viewer has got.
    viewer_names = [event["receiver"] for event in history.events["receiver"] if event["sender"] == "publisher"]
    sealed_times = sorted({frame["time"] for name in viewer_names for _, frame in history.list_audio(name)})
    for receiver in (receiver for receiver in history.events["receiver"] if not receiver.get("is_tcp")):
        name = receiver["receiver"]
        for run in history.runs_by_name[name]:
            audio = [(time, frame) for time, frame in history.list_audio(name) if run.start_time < time < run.end_time]
            for (previous_time, previous), (time, frame) in itertools.pairwise(audio):
                if (missing_count := frame["index"] - previous["index"] - 1) <= 0:
                    continue
                description = f"{missing_count} audio frames at {name} {history.describe_time(time)}"
                # The drain of a relay, which SIGTERM starts, must lose no frame.
                faults = history.list_faults(previous["time"] - RECOVERY_S, frame["time"] + TRANSIT_S)
                if all(fault["action"] == "terminate" for fault in faults):
                    yield f"Loss: no cause for {description}"
                is_sealed = bisect.bisect(sealed_times, previous["time"]) < bisect.bisect_left(
                    sealed_times, frame["time"]
                )
                start_time, end_time = previous_time - REPORT_TOLERANCE_S, time + REPORT_TOLERANCE_S
                is_reported = any(start_time < report["time"] < end_time for report in run.list_reports("gap"))
                if name in viewer_names and is_sealed and not is_reported:
                    yield f"Loss: no report of {description}"
