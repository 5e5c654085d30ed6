"""The faults. Each method injects one, and ends it before it returns."""

import os
import random
import resource
import shutil
import signal
import time
from collections.abc import Callable, Sequence

from .cluster import Cluster
from .node import Node
from .workload import Workload

WRITE_AHEAD_LOG_RANGES = [(512, 8), (36_864, 262_144)]
"""The offset and length in bytes of the durable sequence number and of the log's pages."""


class Faults:
    def __init__(self, cluster: Cluster, workload: Workload, seed: int) -> None:
        self._cluster = cluster
        self._workload = workload
        self._recorder = cluster.recorder
        self._generator = random.Random(seed)

    def kill_minority(self) -> None:
        self._restart_nodes(self._sample_minority(), signal.SIGKILL)

    def kill_half(self) -> None:
        self._restart_nodes(self._sample_half(), signal.SIGKILL)

    def kill_all(self) -> None:
        self._restart_nodes(self._cluster.members, signal.SIGKILL)

    def terminate_minority(self) -> None:
        self._restart_nodes(self._sample_minority(), signal.SIGTERM)

    def kill_repeatedly(self) -> None:
        nodes = self._sample_half()
        for _ in range(15):
            node = self._generator.choice(nodes)
            node.stop_process(signal.SIGKILL)
            node.start_process()
            time.sleep(self._generator.uniform(0, 0.6))

    def kill_all_during_epoch_change(self) -> None:
        node = self._choose_joiner()
        node.run_command("sleep", ["sleep", "--no-wait"])
        time.sleep(self._generator.uniform(0.3, 1.5))
        self.kill_all()
        node.run_command("wake", ["wake"])

    def pause_minority(self) -> None:
        self._pause_nodes(self._sample_minority())

    def pause_half(self) -> None:
        self._pause_nodes(self._sample_half())

    def partition_minority(self) -> None:
        self._partition_nodes(self._sample_minority())
        self._cluster.proxy.set_partition([])

    def partition_half(self) -> None:
        self._partition_nodes(self._sample_half())
        self._cluster.proxy.set_partition([])

    def partition_and_kill(self) -> None:
        """Restarts the whole group while it is partitioned, and then moves the partition."""
        self._partition_nodes(self._sample_minority())
        self.kill_all()
        time.sleep(self._generator.uniform(0, 5))
        self.partition_minority()

    def sleep_half(self) -> None:
        nodes = self._sample_half()
        for node in nodes:
            node.run_command("sleep", ["sleep", "--no-wait"])
        time.sleep(self._draw_duration())
        for node in nodes:
            node.run_command("wake", ["wake", "--no-wait"])

    def replace_member(self) -> None:
        node = self._choose_joiner()
        node.run_command("leave", ["leave"])
        self._cluster.members.remove(node)
        self._workload.start_clients(self._cluster.add_member())

    def fill_disks(self) -> None:
        nodes = self._generator.choice([self._sample_minority, self._sample_half])()
        for node in nodes:
            resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        self._hold_outage(nodes)
        # The restart loses whatever this node acknowledged without writing it.
        nodes[0].stop_process(signal.SIGKILL)
        nodes[0].start_process()
        for node in nodes:
            resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))

    def wipe_disk(self) -> None:
        self._damage_store(lambda node: node.get_store_path().unlink())

    def wipe_and_interrupt_recovery(self) -> None:
        self._interrupt_recovery(self._damage_store(lambda node: node.get_store_path().unlink()))

    def wipe_and_repeat_ids(self) -> None:
        self._repeat_ids(self._damage_store(lambda node: node.get_store_path().unlink()))

    def wipe_and_leave(self) -> None:
        """Repeats ids at a node that asks to leave before it has fetched its history, and replaces that node."""
        cluster, node = self._cluster, self._damage_store(lambda node: node.get_store_path().unlink())
        cluster.proxy.set_partition([[node.index]])
        node.run_command("leave", ["leave", "--no-wait"])
        self._workload.repeat_requests(node, self._generator)
        cluster.proxy.set_partition([])
        node.run_command("leave", ["leave"])
        cluster.members.remove(node)
        self._workload.start_clients(cluster.add_member())

    def wipe_minority(self) -> None:
        """Wipes several disks at once, so that members without a history catch up next to each other."""
        nodes = [node for node in self._sample_minority() if node is not self._cluster.members[0]]
        for node in nodes:
            node.stop_process(signal.SIGKILL)
            node.get_store_path().unlink()
            self._recorder.append_record("disk_loss", node.index, 0, {}, {})
        for node in nodes:
            node.start_process()
            self._cluster.join_group(node)

    def roll_back_write_ahead_log(self) -> None:
        """Reverts the write-ahead log and the header's durable sequence number to 50 ms before a kill."""
        node = self._choose_joiner()
        backup_time = self._recorder.get_time()
        with node.get_store_path().open("r+b", buffering=0) as store:
            # A read during a commit could yield a log that the disk never held.
            node.process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, node.process.pid, os.WSTOPPED)
            backup = {offset: os.pread(store.fileno(), length, offset) for offset, length in WRITE_AHEAD_LOG_RANGES}
            node.process.send_signal(signal.SIGCONT)
            time.sleep(0.05)
            node.stop_process(signal.SIGKILL)
            for offset, content in backup.items():
                os.pwrite(store.fileno(), content, offset)
        self._recorder.append_record("disk_loss", node.index, backup_time, {}, {})
        node.start_process()

    def truncate_store(self) -> None:
        self._damage_store(lambda node: os.truncate(node.get_store_path(), self._generator.choice([0, 5000, 50000])))

    def corrupt_store(self) -> None:
        def flip_bits(node: Node) -> None:
            content = bytearray(node.get_store_path().read_bytes())
            for _ in range(self._generator.choice([5, 500])):
                content[self._generator.randrange(len(content))] ^= 1 << self._generator.randrange(8)
            node.get_store_path().write_bytes(content)

        self._damage_store(flip_bits)

    def roll_back_disk(self) -> None:
        self._restore_backup(self._generator.choice(self._cluster.members), [])

    def roll_back_and_interrupt_recovery(self) -> None:
        node = self._generator.choice(self._cluster.members)
        self._restore_backup(node, [])
        self._interrupt_recovery(node)

    def roll_back_and_repeat_ids(self) -> None:
        node = self._generator.choice(self._cluster.members)
        self._restore_backup(node, [])
        self._repeat_ids(node)

    def roll_back_and_kill_all(self) -> None:
        node = self._generator.choice(self._cluster.members)
        self._restore_backup(node, self._get_others([node]))

    def move_device(self) -> None:
        """Retires a device, and runs its data directory on a second device, which has an empty state directory."""
        node = self._choose_joiner()
        node.run_command("retire", ["retire-device"])
        node.stop_process(signal.SIGKILL)
        shutil.rmtree(node.state_directory)
        node.start_process()
        self._repeat_ids(node)

    def move_key(self) -> None:
        """Loses a device, and runs only its key on a second device."""
        self._repeat_ids(self._damage_store(lambda node: node.delete_all_but_key(is_state_deleted=True)))

    def clone_member(self) -> None:
        """Runs one key on two copies of its disk, so that it can sign two events with one sequence."""
        cluster, node = self._cluster, self._choose_joiner()
        cluster.members.remove(node)
        self._recorder.append_record("clone", node.index, self._recorder.get_time(), {}, {})
        node.stop_process(signal.SIGKILL)
        shutil.copytree(node.directory, cluster.get_next_directory())
        shutil.copytree(node.state_directory, f"{cluster.get_next_directory()}.state")
        # Each copy must sign before it hears the other.
        cluster.proxy.set_partition([[node.index], [len(cluster.nodes)]])
        clone = cluster.start_node()
        clone.group_id = node.group_id
        node.start_process()
        for member in cluster.members:
            member.process.send_signal(signal.SIGSTOP)
        cluster.proxy.set_partition([])
        time.sleep(1)
        for member in cluster.members:
            member.process.send_signal(signal.SIGCONT)
        time.sleep(8)
        for instance in (node, clone):
            instance.stop_process(signal.SIGKILL)

    def overload_and_kill(self) -> None:
        """Kills a minority and then half of the members, while three members submit as fast as their nodes answer."""
        with self._workload.overload_nodes(self._generator.sample(self._cluster.members, 3)):
            time.sleep(5)
            self.kill_minority()
            self.kill_half()

    def skip_turns_and_kill_all(self) -> None:
        """Restarts the group after skipped turns that vary the slot order in the journals."""
        time.sleep(3)
        for node in self._sample_half():
            node.process.send_signal(signal.SIGSTOP)
            time.sleep(0.6)
            node.process.send_signal(signal.SIGCONT)
            time.sleep(0.6)
        self.kill_all()

    def dissolve_and_roll_back(self) -> None:
        """Dissolves the group, restores a backup from before that, and repeats ids. No fault can follow."""
        node = self._choose_joiner()
        self._restore_backup(node, [], self._cluster.dissolve_group)
        self._workload.repeat_requests(node, self._generator)
        self._cluster.wait_until_dissolved()
        self._workload.repeat_requests(node, self._generator)

    def _restore_backup(
        self, node: Node, restarted_peers: Sequence[Node], before_restore: Callable[[], None] = lambda: None
    ) -> None:
        backup_time = self._recorder.get_time()
        node.stop_process(signal.SIGKILL)
        backup = node.get_store_path().read_bytes()
        node.start_process()
        self._cluster.wait_until_voting()
        time.sleep(1 + self._draw_duration())
        before_restore()
        for stopped in (node, *restarted_peers):
            stopped.stop_process(signal.SIGKILL)
        node.get_store_path().write_bytes(backup)
        self._recorder.append_record("disk_loss", node.index, backup_time, {}, {})
        for stopped in (node, *restarted_peers):
            stopped.start_process()

    def _damage_store(self, damage: Callable[[Node], None]) -> Node:
        node = self._choose_joiner()
        node.stop_process(signal.SIGKILL)
        damage(node)
        self._recorder.append_record("disk_loss", node.index, 0, {}, {})
        node.start_process()
        if "error" in node.call_api("status", ""):
            self._cluster.join_group(node)
        return node

    def _repeat_ids(self, node: Node) -> None:
        """Repeats ids while `node` recovers, kills it during the recovery, and repeats ids once it has recovered."""
        self._workload.repeat_requests(node, self._generator)
        time.sleep(self._generator.uniform(0, 2))
        node.stop_process(signal.SIGKILL)
        node.start_process()
        self._cluster.wait_until_voting()
        self._workload.repeat_requests(node, self._generator)

    def _interrupt_recovery(self, node: Node) -> None:
        """Restarts `node` out of range, so that it stores requests while it lacks its own history."""
        self._cluster.proxy.set_partition([[node.index]])
        for _ in range(2):
            node.stop_process(signal.SIGKILL)
            node.start_process()
            time.sleep(0.7)
        self._cluster.proxy.set_partition([])

    def _restart_nodes(self, nodes: Sequence[Node], signal_number: int) -> None:
        for node in nodes:
            node.stop_process(signal_number)
        self._hold_outage(nodes)
        for node in nodes:
            node.start_process()

    def _pause_nodes(self, nodes: Sequence[Node]) -> None:
        for node in nodes:
            node.process.send_signal(signal.SIGSTOP)
        self._hold_outage(nodes)
        for node in nodes:
            node.process.send_signal(signal.SIGCONT)

    def _partition_nodes(self, nodes: Sequence[Node]) -> None:
        self._cluster.proxy.set_partition([[node.index for node in nodes]])
        self._hold_sides([nodes, self._get_others(nodes)])

    def _hold_outage(self, nodes: Sequence[Node]) -> None:
        self._hold_sides([self._get_others(nodes)])

    def _hold_sides(self, sides: Sequence[Sequence[Node]]) -> None:
        """Waits, and records that meanwhile only nodes on the same side could exchange new events."""
        start = self._recorder.get_time()
        time.sleep(self._draw_duration())
        request = {"sides": [[node.index for node in side] for side in sides]}
        self._recorder.append_record("outage", None, start, request, {})

    def _draw_duration(self) -> float:
        """Returns seconds well below, near or well above the 4 s after which a silent voter is suspended."""
        return self._generator.uniform(*self._generator.choice([(0.5, 3), (4, 6), (8, 12)]))

    def _sample_minority(self) -> list[Node]:
        return self._generator.sample(self._cluster.members, (len(self._cluster.members) - 1) // 3)

    def _sample_half(self) -> list[Node]:
        """Returns from the fewest members whose absence prevents a quorum up to half of the members."""
        count = len(self._cluster.members)
        return self._generator.sample(self._cluster.members, self._generator.randint((count + 2) // 3, count // 2))

    def _choose_joiner(self) -> Node:
        """Returns a member other than the founder, who issues the invites."""
        return self._generator.choice(self._cluster.members[1:])

    def _get_others(self, nodes: Sequence[Node]) -> list[Node]:
        return [node for node in self._cluster.members if node not in nodes]


FIXED_POSITION_FAULT_NAMES = ("dissolve_and_roll_back",)
OPTIONAL_FAULT_NAMES = ("overload_and_kill", "skip_turns_and_kill_all")
FAULT_NAMES = [
    name
    for name in vars(Faults)
    if not name.startswith("_") and name not in FIXED_POSITION_FAULT_NAMES + OPTIONAL_FAULT_NAMES
]
