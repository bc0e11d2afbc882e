"""Usage: encoder SENDER RENDITION_COUNT [HOST]... Writes live MPEG-TS whose frames are marked, unique and recorded.

The video repeats the files that `create_clips` has written. It goes to INPUT_ADDRESS on each HOST, or else to
standard output.
"""

import collections
import itertools
import os
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

from namespaces import create_socket
from record import MARKER, Recorder, compute_digest

INPUT_ADDRESS = ("127.0.0.1", 5000)
RENDITIONS = [("160x90", "60k"), ("256x144", "160k"), ("320x180", "400k")]
KEYFRAME_INTERVAL = 30
DELIMITER = b"\0\0\0\x01\x09"
FILLER_HEADER = b"\0\0\0\x01\x0c"
# One CELT frame of 20 ms. Any bytes after it decode.
OPUS_TOC = b"\xf8"
PROGRAM_MAP_PID, AUDIO_PID = 0x1000, 0x100
PACKET_LENGTH, PAYLOAD_LENGTH = 188, 184


def create_clips() -> None:
    for index, (size, bitrate) in enumerate(RENDITIONS):
        arguments = f"""-loglevel error -f lavfi -i testsrc2={size}:r=30 -frames:v {KEYFRAME_INTERVAL} -c:v libx264
            -profile:v baseline -tune zerolatency -threads 1 -x264-params aud=1:scenecut=0 -b:v {bitrate}"""
        subprocess.run(["ffmpeg", *arguments.split(), f"clip-{index}.h264"], check=True)


def create_mark() -> bytes:
    return MARKER + os.urandom(8).hex().encode()


def encode_section(table_id: int, body: bytes) -> bytes:
    section = struct.pack(">BHHBBB", table_id, 0xB000 | len(body) + 9, 1, 0xC1, 0, 0) + body
    crc = 0xFFFFFFFF
    for byte in section:
        crc ^= byte << 24
        for _ in range(8):
            crc = crc << 1 ^ (0x104C11DB7 if crc >> 31 else 0)
    return (b"\0" + section + crc.to_bytes(4, "big")).ljust(PAYLOAD_LENGTH, b"\xff")


class Multiplexer:
    def __init__(self, rendition_count: int) -> None:
        self.packet_counts: collections.Counter[int] = collections.Counter()
        opus_descriptors = b"\x05\x04Opus\x7f\x02\x80\x01"
        streams = [(0x1B, AUDIO_PID + 1 + index, b"") for index in range(rendition_count)]
        program_map = struct.pack(">HH", 0xFFFF, 0xF000) + b"".join(
            struct.pack(">BHH", stream_type, 0xE000 | pid, 0xF000 | len(descriptors)) + descriptors
            for stream_type, pid, descriptors in [*streams, (0x06, AUDIO_PID, opus_descriptors)]
        )
        self.tables = {
            0: encode_section(0, struct.pack(">HH", 1, 0xE000 | PROGRAM_MAP_PID)),
            PROGRAM_MAP_PID: encode_section(2, program_map),
        }

    def encode_packets(self, pid: int, data: bytes) -> bytes:
        packets = []
        for offset in range(0, len(data), PAYLOAD_LENGTH):
            payload = data[offset : offset + PAYLOAD_LENGTH]
            stuffing_length = PAYLOAD_LENGTH - len(payload)
            control = (0x30 if stuffing_length else 0x10) | self.packet_counts[pid] % 16
            self.packet_counts[pid] += 1
            stuffing = bytes([(stuffing_length - 1) % 256, 0]).ljust(stuffing_length, b"\xff")[:stuffing_length]
            packets.append(struct.pack(">BHB", 0x47, pid | (offset == 0) << 14, control) + stuffing + payload)
        return b"".join(packets)

    def encode_tables(self) -> bytes:
        return b"".join(self.encode_packets(pid, table) for pid, table in self.tables.items())

    def encode_frame(self, track_index: int, time_s: float, payload: bytes) -> bytes:
        """Track 0 is the audio, and the renditions follow."""
        if track_index == 0:
            payload = b"\x7f\xe0" + bytes([len(payload)]) + payload
        pts = round(90_000 * (time_s + 1))
        timestamp = struct.pack(">BHH", 0x21 | pts >> 29 & 0xE, pts >> 14 & 0xFFFE | 1, pts << 1 & 0xFFFE | 1)
        header = struct.pack(">IHBBB", 0x1E0 if track_index else 0x1BD, len(payload) + 8, 0x84, 0x80, 5)
        return self.encode_packets(AUDIO_PID + track_index, header + timestamp + payload)


def run_encoder(sender: str, rendition_count: int, hosts: list[str]) -> None:
    clips = [Path(f"clip-{index}.h264").read_bytes().split(DELIMITER)[1:] for index in range(len(RENDITIONS))]
    multiplexer, recorder, start_time = Multiplexer(rendition_count), Recorder(f"sent-{sender}"), time.monotonic()
    sockets = [create_socket(host, socket.SOCK_DGRAM) for host in hosts]
    # A tick is 1/150 s, so that 50 audio frames and 30 pictures a second both fall on one.
    for tick in itertools.count():
        frames = [(0, tick // 3, (OPUS_TOC + create_mark()).ljust(80, b"."))] if tick % 3 == 0 else []
        for track_index, clip in enumerate(clips[-rendition_count:] if tick % 5 == 0 else [], 1):
            picture = DELIMITER + clip[tick // 5 % KEYFRAME_INTERVAL] + FILLER_HEADER + create_mark() + b"\x80"
            frames.append((track_index, tick // 5, picture))
        if not frames:
            continue
        time.sleep(max(0, start_time + tick / 150 - time.monotonic()))
        data, send_time = multiplexer.encode_tables() if tick % 30 == 0 else b"", time.time()
        for track_index, index, payload in frames:
            is_keyframe = track_index == 0 or index % KEYFRAME_INTERVAL == 0
            fields = {"track": track_index, "index": index, "is_keyframe": is_keyframe}
            recorder.add_event("sent", time=send_time, sender=sender, digest=compute_digest(payload), **fields)
            data += multiplexer.encode_frame(track_index, tick / 150, payload)
        for offset in range(0, len(data), 7 * PACKET_LENGTH):
            chunk = data[offset : offset + 7 * PACKET_LENGTH]
            for output_socket in sockets:
                output_socket.sendto(chunk, INPUT_ADDRESS)
            if not sockets:
                os.write(1, chunk)


if __name__ == "__main__":
    run_encoder(sys.argv[1], int(sys.argv[2]), sys.argv[3:])
