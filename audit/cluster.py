"""The radio emulator and the nodes of one group."""

import re
import subprocess
import time
from collections.abc import Callable, Iterator, Sized
from contextlib import contextmanager
from pathlib import Path

from .history import Json, Recorder
from .node import Node
from .proxy import LOOPBACK, Proxy

RECOVERY_TIMEOUT_SECONDS = 90


def wait_until_empty(description: str, find_remaining: Callable[[], Sized]) -> None:
    """Raises a `TimeoutError` with `description` if `find_remaining` stays non-empty for the recovery timeout."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while remaining := find_remaining():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} after {RECOVERY_TIMEOUT_SECONDS} s: {remaining}")
        time.sleep(0.25)


class Cluster:
    def __init__(self, binary: Path, output_directory: Path, radio_options: list[str], hop_count: int) -> None:
        self.output_directory = output_directory
        self.recorder = Recorder(output_directory / "history.jsonl")
        self.nodes: list[Node] = []
        self.members: list[Node] = []
        """The honest nodes that have joined and have not left."""
        self.binary = binary
        command = [str(binary), "radio", f"--listen={LOOPBACK}:0", *radio_options]
        self._radio = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        first_line = self._radio.stdout.readline() if self._radio.stdout else ""
        if not (address := re.search(rf"{LOOPBACK}:(\d+)", first_line)):
            self._radio.kill()
            raise ChildProcessError(f"huddle radio printed no address: {first_line!r}")
        self.proxy = Proxy(int(address[1]), hop_count)

    def close(self) -> None:
        for node in self.nodes:
            node.process.kill()
            node.process.wait()
        self._radio.kill()
        self._radio.wait()

    @contextmanager
    def record_timeout(self) -> Iterator[None]:
        """Ends the context at a `TimeoutError`, and records that for `check_liveness`."""
        try:
            yield
        except TimeoutError as error:
            self.recorder.append_record("timeout", None, 0, {}, {"message": str(error)})

    def get_next_directory(self) -> Path:
        return self.output_directory / f"node{len(self.nodes)}"

    def start_node(self) -> Node:
        index = len(self.nodes)
        node = Node(index, self.binary, self.get_next_directory(), self.proxy.get_transport(index), self.recorder)
        self.nodes.append(node)
        return node

    def add_member(self) -> Node:
        """Starts a node that founds or joins the group, and credits it with 100.00."""
        node = self.start_node()
        if self.members:
            status = self.join_group(node)
        else:
            status = node.run_command("join", ["create", "Audit", "--name=node0"])
        if "error" in status:
            raise ChildProcessError(f"node {node.index} did not join: {status}")
        node.group_id, node.key = status["group_id"], status["key"]
        self.members.append(node)
        self.wait_until_voting()
        self.nodes[0].run_command("deposit", ["deposit", "100", f"--to={node.key}"])
        return node

    def join_group(self, node: Node) -> Json:
        invite = self.nodes[0].run_command("invite", ["invite"])["invite"]
        return node.run_command("join", ["join", invite, f"--name=node{node.index}"])

    def wait_until(self, description: str, predicate: Callable[[Json], bool]) -> None:
        """Waits until every member's status satisfies `predicate`."""

        def find_failing_nodes() -> dict[int, object]:
            statuses = {node.index: node.call_api("status", "") for node in self.members}
            return {index: s.get("phase", s) for index, s in statuses.items() if "error" in s or not predicate(s)}

        wait_until_empty(f"nodes are not {description}", find_failing_nodes)

    def dissolve_group(self) -> None:
        self.nodes[0].run_command("dissolve", ["dissolve"])
        self.wait_until_dissolved()

    def wait_until_dissolved(self) -> None:
        self.wait_until("dissolved", lambda status: status["phase"] == "dissolved")
        self.wait_until("complete", lambda status: status["pending_count"] == 0)
        self.wait_until("backfilled", lambda status: status["is_customer"] or status["missing_entry_count"] == 0)

    def wait_until_voting(self) -> None:
        keys = {node.key for node in self.members}
        self.wait_until("voting", lambda status: status["phase"] == "voting" and keys <= set(status["voters"]))
