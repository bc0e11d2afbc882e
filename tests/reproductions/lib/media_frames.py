"""Writes length-prefixed frames in phases with a keyframe interval, and counts the frames of a recording.

generate PHASE...   A phase is DURATION_S[,TRACK:RATE:LENGTH[:KEYFRAME_INTERVAL:KEYFRAME_LENGTH]]...
                    TRACK is d, a or v.
count FILE          Prints the number of complete frames.
"""

import hashlib
import sys
import time
from pathlib import Path


def create_payload(number: int, length: int) -> bytes:
    prefix = number.to_bytes(8, "big")
    return (prefix + hashlib.sha256(prefix).digest() * (length // 32 + 1))[:length]


def generate_frames(phases: list[str]) -> None:
    number, start_time = 0, time.monotonic()
    for phase in phases:
        duration_s, *tracks = phase.split(",")
        schedule = []
        for track in tracks:
            name, rate, length, *keyframe = track.split(":")
            for index in range(round(float(duration_s) * float(rate))):
                is_keyframe = bool(keyframe) and index % int(keyframe[0]) == 0
                kind = 3 if is_keyframe else "dav".index(name)
                schedule.append((index / float(rate), kind, int(keyframe[1] if is_keyframe else length)))
        for offset_s, kind, frame_length in sorted(schedule):
            if (delay_s := start_time + offset_s - time.monotonic()) > 0:
                sys.stdout.buffer.flush()
                time.sleep(delay_s)
            sys.stdout.buffer.write(
                bytes([kind]) + frame_length.to_bytes(3, "big") + create_payload(number, frame_length)
            )
            number += 1
        sys.stdout.buffer.flush()
        start_time += float(duration_s)
        time.sleep(max(0, start_time - time.monotonic()))


def count_complete_frames(data: bytes) -> int:
    offset = frame_count = 0
    while (offset := offset + 4 + int.from_bytes(data[offset + 1 : offset + 4], "big")) <= len(data):
        frame_count += 1
    return frame_count


if __name__ == "__main__":
    if sys.argv[1] == "generate":
        generate_frames(sys.argv[2:])
    else:
        print(count_complete_frames(Path(sys.argv[2]).read_bytes()))
