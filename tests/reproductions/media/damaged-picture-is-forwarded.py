"""Forwards UDP port 4000 to 5000, and drops DROP_COUNT consecutive datagrams inside eight keyframes."""

import socket
import sys

drop_count = int(sys.argv[1])
endpoint = socket.socket(type=socket.SOCK_DGRAM)
endpoint.bind(("127.0.0.1", 4000))
keyframe_index, datagram_index = -1, 0
while True:
    datagram = endpoint.recv(65535)
    datagram_index += 1
    if b"\0\0\0\1\x67" in datagram:
        keyframe_index, datagram_index = keyframe_index + 1, 0
    # Keyframe N loses the datagrams from its Nth on.
    if not (1 <= keyframe_index <= 8 and 0 <= datagram_index - keyframe_index < drop_count):
        endpoint.sendto(datagram, ("127.0.0.1", 5000))
