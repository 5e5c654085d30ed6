"""A UDP relay between the nodes and `huddle radio`, which partitions them by dropping deliveries."""

import mmap
import multiprocessing
import selectors
import socket
from collections.abc import Sequence

LOOPBACK = "127.0.0.1"
MAX_NODE_COUNT = 64
DELIVER_PREFIX = b"R\x01\x03"
"""Starts a frame from the emulator. The sender's station follows, in one byte if it is below 128."""


class Relay:
    """Has one port per node. A node's station number must be its index."""

    def __init__(self, radio_port: int) -> None:
        self._radio_address = (LOOPBACK, radio_port)
        self._side_by_node = mmap.mmap(-1, MAX_NODE_COUNT)
        self._sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(MAX_NODE_COUNT)]
        for node_socket in self._sockets:
            node_socket.bind((LOOPBACK, 0))
        # In a thread, the relay would wait for the clients to release the interpreter lock.
        multiprocessing.get_context("fork").Process(target=self._forward_datagrams, daemon=True).start()

    def get_transport(self, index: int) -> str:
        return f"radio:{LOOPBACK}:{self._sockets[index].getsockname()[1]}#{index}"

    def set_partition(self, sides: Sequence[Sequence[int]]) -> None:
        """Separates the nodes of `sides`. Unlisted nodes form one more side, so an empty list heals."""
        side_by_node = {index: number for number, side in enumerate(sides, 1) for index in side}
        self._side_by_node[:] = bytes(side_by_node.get(index, 0) for index in range(MAX_NODE_COUNT))

    def _forward_datagrams(self) -> None:
        selector = selectors.DefaultSelector()
        for index, node_socket in enumerate(self._sockets):
            selector.register(node_socket, selectors.EVENT_READ, index)
        node_addresses: dict[int, tuple[str, int]] = {}
        while True:
            for key, _ in selector.select():
                node_socket = self._sockets[key.data]
                datagram, source = node_socket.recvfrom(65536)
                if source != self._radio_address:
                    node_addresses[key.data] = source
                    node_socket.sendto(datagram, self._radio_address)
                elif not self._crosses_partition(datagram, key.data):
                    node_socket.sendto(datagram, node_addresses[key.data])

    def _crosses_partition(self, datagram: bytes, receiver: int) -> bool:
        if not datagram.startswith(DELIVER_PREFIX):
            return False
        return self._side_by_node[datagram[len(DELIVER_PREFIX)]] != self._side_by_node[receiver]
