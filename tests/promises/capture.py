"""Writes every packet that enters this network namespace to RECORD_DIRECTORY/nodes/traffic, and records drops."""

import signal
import socket
import struct
import sys

from record import Recorder, get_record_path

ETH_P_ALL, SOL_PACKET, PACKET_STATISTICS, PACKET_IGNORE_OUTGOING, SO_RCVBUFFORCE = 3, 263, 6, 23, 33

signal.signal(signal.SIGTERM, lambda *_: sys.exit())
packet_socket = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))
packet_socket.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
packet_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
with get_record_path("nodes/traffic").open("wb") as output:
    try:
        while True:
            output.write(packet_socket.recv(1 << 17))
    finally:
        packet_count, drop_count = struct.unpack("II", packet_socket.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))
        Recorder("capture").add_event("capture", packet_count=packet_count, drop_count=drop_count)
