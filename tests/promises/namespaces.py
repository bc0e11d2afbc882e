"""Sockets in the network namespaces of other hosts."""

import ctypes
import socket
from concurrent.futures import ThreadPoolExecutor

CLONE_NEWNET = 0x40000000


def create_socket(host: str, socket_type: socket.SocketKind) -> socket.socket:
    def create_in_namespace() -> socket.socket:
        with open(f"/run/netns/rep-{host}") as namespace:
            if ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET):
                raise OSError(f"setns failed for the host {host}")
        return socket.socket(type=socket_type)

    # `setns` moves the calling thread, so that must be a temporary one.
    with ThreadPoolExecutor() as executor:
        return executor.submit(create_in_namespace).result()
