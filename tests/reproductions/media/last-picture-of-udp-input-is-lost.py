"""Prints the picture count of the shortest prefix of long.ts, above 30, whose last picture fills its last TS packet."""

from pathlib import Path

PACKET_LENGTH = 188
VIDEO_PID = 0x100

stream = Path("long.ts").read_bytes()
packets = [stream[offset : offset + PACKET_LENGTH] for offset in range(0, len(stream), PACKET_LENGTH)]
packets = [packet for packet in packets if (packet[1] & 0x1F) << 8 | packet[2] == VIDEO_PID]
last_packets = [packet for packet, following in zip(packets, packets[1:], strict=False) if following[1] & 0x40]
is_full = [
    len(packet[5 + packet[4] :] if packet[3] & 0x20 else packet[4:]) in (184, 182, 176) for packet in last_packets
]
print(next(index + 1 for index in range(30, len(is_full)) if is_full[index] and not is_full[index - 1]))
