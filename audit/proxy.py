"""A UDP proxy between the nodes and `huddle radio`, which partitions them by dropping deliveries."""

import mmap
import multiprocessing
import selectors
import socket
from collections.abc import Sequence

LOOPBACK = "127.0.0.1"
MAX_NODE_COUNT = 64
VERSION_PREFIX = b"R\x02"
WELCOME_TAG, DELIVER_TAG, DELIVER_WITH_HEADERS_TAG = 1, 3, 5
HEADER_BYTES = 2


def read_varint(data: bytes, offset: int) -> tuple[int, int]:
    """Returns the LEB128 integer at `offset`, and the offset after it."""
    end = next(index for index in range(offset, len(data)) if data[index] < 0x80) + 1
    return sum((byte & 0x7F) << 7 * index for index, byte in enumerate(data[offset:end])), end


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def read_frames(datagram: bytes, start: int, has_payloads: bool) -> tuple[list[tuple[int, bytes]], int]:
    """Returns the sending station and the encoding of each frame in the list at `start`, and the offset after it.

    A frame has a station, a delay, a length and a payload. A header has its first bytes before the length instead.
    """
    count, start = read_varint(datagram, start)
    frames = []
    for _ in range(count):
        station, offset = read_varint(datagram, start)
        _, offset = read_varint(datagram, offset)
        length, offset = read_varint(datagram, offset if has_payloads else offset + HEADER_BYTES)
        end = offset + length if has_payloads else offset
        frames.append((station, datagram[start:end]))
        start = end
    return frames, start


class Proxy:
    """Has one port per node. A node's station number must be its index.

    The nodes are assigned in turn to `hop_count + 1` zones on a line, and each hears its own and the adjacent zones.
    """

    def __init__(self, radio_port: int, hop_count: int) -> None:
        self._zone_count = hop_count + 1
        self._radio_address = (LOOPBACK, radio_port)
        self._side_by_node = mmap.mmap(-1, MAX_NODE_COUNT)
        self._sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(MAX_NODE_COUNT)]
        for node_socket in self._sockets:
            node_socket.bind((LOOPBACK, 0))
        # In a thread, the proxy would wait for the clients to release the interpreter lock.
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
                else:
                    node_socket.sendto(self._filter_datagram(datagram, key.data), node_addresses[key.data])

    def _filter_datagram(self, datagram: bytes, receiver: int) -> bytes:
        """Returns `datagram` without the frames and headers whose sender is out of range of `receiver`."""
        offset = len(VERSION_PREFIX) + 1
        filtered, tag = datagram[:offset], datagram[offset - 1]
        if not datagram.startswith(VERSION_PREFIX) or tag not in (WELCOME_TAG, DELIVER_TAG, DELIVER_WITH_HEADERS_TAG):
            raise ValueError(f"the emulator's datagram starts with {filtered!r}, which is no known version and tag")
        if tag == WELCOME_TAG:
            return datagram
        for has_payloads in [True] if tag == DELIVER_TAG else [True, False]:
            frames, offset = read_frames(datagram, offset, has_payloads)
            kept = [frame for station, frame in frames if self._is_in_range(station, receiver)]
            filtered += encode_varint(len(kept)) + b"".join(kept)
        if offset != len(datagram):
            raise ValueError(f"the emulator's datagram has {len(datagram)} bytes, but its frames end at {offset}")
        return filtered

    def _is_in_range(self, sender: int, receiver: int) -> bool:
        distance = abs(sender % self._zone_count - receiver % self._zone_count)
        return distance <= 1 and self._side_by_node[sender] == self._side_by_node[receiver]
