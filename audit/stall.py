"""One run of a stall: customers buy from tickets and staff refund under faults, and the operator then settles."""

import csv
import itertools
import random
import signal

from .cluster import Cluster
from .driver import inject_faults, read_results
from .faults import FAULT_NAMES, Faults
from .history import Json
from .node import Node
from .workload import Workload

STALL_FAULT_NAMES = [name for name in FAULT_NAMES if name.startswith(("kill", "term", "pause", "partition", "fill"))]


class StallCluster(Cluster):
    def open_stall(self, member_count: int, staff_count: int) -> None:
        till = self.open_till(staff_count, [])
        self._visit_numbers = itertools.count()
        self._code = till.run_command("invite", ["invite", "--stall", "--with-ledger"])["invite"]
        for ticket in self.issue_rows("ticket", "amount\n" + "5000\n" * (member_count - staff_count), []):
            (node := self.start_node()).run_command("add_ticket", ["ticket", "add", ticket])
            self.join_group(node)
            self._register_member(node, till.group_id)
        self.wait_until_voting()

    def open_till(self, staff_count: int, vendor_options: list[str]) -> Node:
        """Creates the issuer and the vendor, opens the stall, and adds the other staff devices."""
        till, self._staff_count = self.start_node(), staff_count
        self.issuer_key_path = self.output_directory / "issuer.key"
        self.issuer = till.run_command("issue", ["issuer", "create-key", str(self.issuer_key_path)])["issuer"]
        status = till.run_command(
            "join", ["stall", "open", *self.issue_rows("vendor", "name\nTacos\n", vendor_options)]
        )
        self._register_member(till, status["group_id"])
        for _ in range(staff_count - 1):
            self.join_group(node := self.start_node())
            self._register_member(node, till.group_id)
        self._voters = {node.key for node in self.members[: staff_count if staff_count >= 4 else 1]}
        return till

    def issue_rows(self, kind: str, rows: str, options: list[str]) -> list[str]:
        """Issues a vendor or a ticket for each of the CSV `rows`, and returns their texts."""
        source, output = self.output_directory / f"{kind}-orders.csv", self.output_directory / f"{kind}s.csv"
        source.write_text(rows)
        self.run_issuer_command(kind, f"--csv={source}", f"--output={output}", *options)
        return [row[kind] for row in csv.DictReader(output.read_text("utf-8-sig").splitlines())]

    def run_issuer_command(self, *arguments: str) -> Json:
        return self.nodes[0].run_command("issue", ["issuer", *arguments, f"--key={self.issuer_key_path}"])

    def join_group(self, node: Node) -> Json:
        """A staff device joins by invite, and a customer by a purchase."""
        if node.index < self._staff_count:
            return super().join_group(node)
        request = create_purchase(f"visit{next(self._visit_numbers)}", self.nodes[0].key, 100)
        return node.run_command(
            "submit", ["buy", self._code, "1", f"--id={request['id']}", f"--memo={request['id']}"], request
        )

    def wait_until_voting(self) -> None:
        self.wait_until(
            "voting or following",
            lambda status: status["phase"] == ("voting" if status["key"] in self._voters else "following"),
        )

    def settle_statements(self, operation: str, nodes: list[Node]) -> None:
        """Saves the statements of `nodes` in a directory named `operation`, and settles from those alone."""
        root = self.output_directory
        (directory := root / operation).mkdir()
        challenge = "--challenge=" + self.nodes[0].run_command("issue", ["issuer", "challenge"])["challenge"]
        for node in nodes:
            answer = [challenge] if node.index < self._staff_count else []
            node.run_command("save", ["statement", f"--output={directory}/{node.index}.json", *answer])
        options = [f"--issuer={self.issuer}", f"--tickets={root}/tickets.csv", f"--vendors={root}/vendors.csv"]
        options.append(challenge)
        self.nodes[0].run_command(operation, ["settle", str(directory), *options])

    def _register_member(self, node: Node, group_id: str) -> None:
        node.group_id = group_id
        node.key = node.call_api("join", "")["key"]
        self.members.append(node)


class StallWorkload(Workload):
    def start_payer(self, node: Node, is_staff: bool) -> None:
        self.start_payer_thread(self._send_refunds if is_staff else self._send_purchases, node)

    def _send_purchases(self, node: Node) -> None:
        """Buys again while a purchase is pending in a quarter of the cases, and always after 4 s."""
        generator = random.Random(f"{self._seed}-{node.index}")
        requests: list[Json] = []
        while not self._stopped.wait(generator.expovariate(self._thread_rate)):
            request = create_purchase(
                f"n{node.index}-{len(requests)}", self._cluster.nodes[0].key, generator.randint(2, 300)
            )
            self.requests.append((node, request))
            self._submit_request(node, "submit", request)
            for previous in requests[-1:]:
                node.call_api("overlap", f"/submissions/{previous['id']}", {"next_id": request["id"]})
            requests.append(request)
            if generator.random() < 0.75:
                node.call_api("submit", f"/submissions/{request['id']}?wait_ms=4000", request)
            if generator.random() < 0.3:
                self._submit_request(node, "submit", generator.choice(requests[-generator.choice([3, 300]) :]))

    def _send_refunds(self, node: Node) -> None:
        """Refunds over half of the newest sale, so that two refunds of one sale must not both apply."""
        for number in itertools.takewhile(lambda _: not self._stopped.wait(0.5), itertools.count()):
            entries = node.call_api("sales", "/sales?order=descending&limit=20").get("entries", [])
            for sale in [entry for entry in entries if entry["refunded_position"] is None][:1]:
                refund_id = f"r{node.index}-{number}"
                refund = {"position": sale["position"], "amount": sale["amount"] // 2 + 1, "reference": refund_id}
                self._submit_request(node, "refund", {"id": refund_id, "body": {"refund": refund}})

    def _submit_request(self, node: Node, operation: str, request: Json) -> None:
        self.submit_until_answered(node, operation, f"/submissions/{request['id']}", request)


def create_purchase(submission_id: str, payee: str, amount: int) -> Json:
    purchase = {"payee": payee, "amount": amount, "reference": submission_id, "timeout_s": 5}
    return {"id": submission_id, "body": {"purchase": purchase}}


def run_stall_audit(
    cluster: StallCluster, member_count: int, staff_count: int, rate: float, seed: int, fault_names: list[str]
) -> None:
    cluster.open_stall(member_count, staff_count)
    staff, customers = cluster.members[:staff_count], cluster.members[staff_count:]
    workload = StallWorkload(cluster, seed, rate / len(customers))
    for node in cluster.members:
        workload.start_payer(node, node in staff)
        workload.start_observers(node)
    with cluster.record_timeout():
        inject_faults(cluster, Faults(cluster, workload, seed), fault_names, random.Random(seed))
        for node in staff:
            node.stop_process(signal.SIGKILL)
        cluster.settle_statements("settle_without_staff", customers)
        for node in staff:
            node.start_process()
        cluster.wait_until_voting()
        cluster.dissolve_group()
    read_results(cluster, workload)
    for node in customers:
        node.run_command("tickets", ["ticket", "list"])
    cluster.settle_statements("settle", cluster.members)
