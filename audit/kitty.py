"""One run of a kitty: expenses under faults, pending entries without a quorum, a continuation and a revival."""

import itertools
import random
import signal
import time

from .cluster import Cluster, wait_until_empty
from .driver import inject_faults
from .faults import FAULT_NAMES, Faults
from .history import Json
from .node import Node
from .workload import Workload, format_amount

KITTY_FAULT_NAMES = [
    *(name for name in FAULT_NAMES if name.startswith(("kill", "pause", "partition", "sleep", "move"))),
    "wipe_and_repeat_ids",
    "roll_back_and_repeat_ids",
]
PROVISIONAL_ENTRY_COUNT = 6


class KittyCluster(Cluster):
    def form_kitty(self, member_count: int) -> None:
        for index in range(member_count):
            node = self.start_node()
            create = ["create", "Camp", "--name=node0", "--credit-limit=1000000"]
            status = self.join_group(node) if index else node.run_command("join", create)
            node.group_id, node.key = status["group_id"], status["key"]
            self.members.append(node)
            self.wait_until_voting()


class KittyWorkload(Workload):
    def start_clients(self, node: Node) -> None:
        self.start_payer_thread(self._send_entries, node)

    def submit_entry(self, node: Node, entry_id: str, body: Json, generator: random.Random) -> None:
        """Submits 20% of the expenses without guests through the CLI, and all else through HTTP."""
        request = {"id": entry_id, "body": body, "group_id": node.group_id}
        self.requests.append((node, request))
        if (split := body.get("split")) and generator.random() < 0.2:
            shares = split["participants"]
            options = [f"--id={entry_id}", f"--memo={entry_id}", f"--group={node.group_id}", "--timeout=1"]
            options.append("--weights=" + ",".join(str(share["weight"]) for share in shares))
            command = ["split", format_amount(split["total"]), *(share["account"] for share in shares), *options]
            if "state" in node.run_command("submit", command, request):
                return
        self.submit_until_answered(node, "submit", f"/submissions/{entry_id}", request)

    def create_debt(self, node: Node, entry_id: str, generator: random.Random) -> Json:
        """Returns a payment or an expense. An expense's total is a multiple of its weights, so no share is rounded."""
        others = [member.key for member in self._cluster.members if member is not node]
        if generator.random() < 0.3:
            amount = generator.randint(1, 900)
            return {"transfer": {"payee": generator.choice(others), "amount": amount, "reference": entry_id}}
        keys = generator.sample(others, generator.randint(1, len(others))) + [node.key] * generator.randint(0, 1)
        participants: list[Json] = [{"account": key, "weight": generator.randint(1, 3)} for key in keys]
        weight_sum = sum(share["weight"] for share in participants)
        split: Json = {"participants": participants, "reference": entry_id}
        if generator.random() < 0.8:
            return {"split": split | {"total": weight_sum * generator.randint(1, 900)}}
        guests = [{"name": "Dora", "weight": 1}]
        return {"split_with_guests": split | {"total": (weight_sum + 1) * generator.randint(1, 900), "guests": guests}}

    def wait_for_results(self) -> None:
        """Repeats each id until it has a result or a permanent error, which also enters those that a disk lost."""
        remaining = self.requests

        def repeat_open_requests() -> list[str]:
            nonlocal remaining
            answers = [
                (node, r, node.call_api("submit", f"/v1/groups/{r['group_id']}/submissions/{r['id']}", r))
                for node, r in remaining
            ]
            remaining = [
                (node, request)
                for node, request, answer in answers
                if answer.get("state") == "pending" or answer.get("error", {}).get("retryable")
            ]
            return [request["id"] for _, request in remaining]

        wait_until_empty("submissions have no result", repeat_open_requests)

    def _send_entries(self, node: Node) -> None:
        generator = random.Random(f"{self._seed}-{node.index}")
        for number in itertools.count():
            if self._stopped.wait(generator.expovariate(self._thread_rate)):
                return
            entry_id = f"n{node.index}-{number}"
            body = self.create_debt(node, entry_id, generator)
            owed_positions = [
                expense["position"]
                for expense in node.call_api("requests", "/requests").get("items", [])
                if any((s["debtor"]["key"], s["state"]) == (node.key, "unpaid") for s in expense["shares"])
            ]
            if owed_positions and generator.random() < 0.4:
                kind = generator.choice(["pay_request", "cancel_request"])
                body = {kind: {"position": generator.choice(owed_positions)}}
            self.submit_entry(node, entry_id, body, generator)
            if generator.random() < 0.2:
                node.call_api("debts_under_load", "/debts")


def read_debts(nodes: list[Node], stage: str, hidden_ids: list[str]) -> None:
    """Records the debts at `nodes`, which must count every id so far except for `hidden_ids`."""
    request = {"stage": stage, "hidden_ids": hidden_ids}

    def find_differences() -> list[list[tuple[str, int]]]:
        answers = [node.call_api("debts_under_load", "/debts").get("positions", []) for node in nodes]
        nets = [sorted((row["party"]["name"], row["net"]) for row in rows if row["net"]) for rows in answers]
        return nets if any(net != nets[0] for net in nets) else []

    wait_until_empty(f"debts differ at stage {stage}", find_differences)
    for node in nodes:
        node.run_command("debts", ["debts"], request)


def continue_and_revive(cluster: KittyCluster, workload: KittyWorkload, generator: random.Random) -> None:
    """Splits the kitty into two sides without a quorum, continues it on one of them, and then heals the partition."""
    members = cluster.members
    present, absent = members[: len(members) // 2], members[len(members) // 2 :]
    old_group_id = members[0].group_id

    def submit_debts(nodes: list[Node], id_prefix: str, count: int) -> list[str]:
        entries = [(node, f"{id_prefix}{node.index}-{number}") for number in range(count) for node in nodes]
        for node, entry_id in entries:
            workload.submit_entry(node, entry_id, workload.create_debt(node, entry_id, generator), generator)
        return [entry_id for _, entry_id in entries]

    cluster.proxy.set_partition([[node.index for node in present]])
    start = cluster.recorder.get_time()
    present_ids = submit_debts(present, "p", PROVISIONAL_ENTRY_COUNT)
    absent_ids = submit_debts(absent, "p", PROVISIONAL_ENTRY_COUNT)
    read_debts(present, "without_quorum", absent_ids)
    read_debts(absent, "without_quorum", present_ids)
    for node in members:
        node.stop_process(signal.SIGKILL)
        node.start_process()
    read_debts(present, "restarted", absent_ids)
    cluster.members = present
    for node in present:
        if node is not present[0]:
            cluster.join_group(node)
        node.group_id = node.run_command("continue", ["continue"])["group_id"]
    cluster.wait_until_voting()
    submit_debts(present, "c", PROVISIONAL_ENTRY_COUNT)
    time.sleep(generator.uniform(0, 0.5))
    for node in present[1:]:
        node.stop_process(signal.SIGKILL)
        node.start_process()
        node.run_command("continue", ["continue"])
    cluster.wait_until("drained", lambda status: status["is_current"] and status["pending_count"] == 0)
    read_debts(present, "continued", absent_ids)
    cluster.recorder.append_record("no_quorum", None, start, {"group_id": old_group_id}, {})
    cluster.proxy.set_partition([])
    workload.wait_for_results()
    read_debts(present, "revived", [])
    paths = []
    for group_id in (old_group_id, present[0].group_id):
        paths.append(f"{cluster.output_directory}/{group_id}.json")
        present[0].run_command("dissolve", ["dissolve", f"--group={group_id}"])
        present[0].run_command("save", ["statement", f"--group={group_id}", f"--output={paths[-1]}"])
    present[0].run_command("debts", ["debts", *paths], {"stage": "statements", "hidden_ids": []})


def run_kitty_audit(cluster: KittyCluster, member_count: int, rate: float, seed: int, fault_names: list[str]) -> None:
    cluster.form_kitty(member_count)
    workload = KittyWorkload(cluster, seed, 2 * rate / member_count)
    for node in cluster.members:
        workload.start_clients(node)
    with cluster.record_timeout():
        inject_faults(cluster, Faults(cluster, workload, seed), fault_names, random.Random(seed))
        workload.stop_payments()
        workload.wait_for_results()
        cluster.wait_until_voting()
        read_debts(cluster.members, "final", [])
        continue_and_revive(cluster, workload, random.Random(seed))
    workload.stop_payments()
