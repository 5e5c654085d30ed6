"""One run of a stall whose customers hold no ledger, followed by the operator's collection, settlement and payouts."""

import itertools
import random
import shutil
import signal
import time
from collections.abc import Sequence
from pathlib import Path

from .cluster import wait_until_empty
from .driver import inject_faults
from .faults import Faults
from .history import Json
from .node import Node
from .proxy import MAX_NODE_COUNT
from .stall import StallCluster
from .workload import Workload, format_amount

TICKET_VALUE = 100_000
SMALL_TICKET_VALUE = 4_000
TICKET_CAP = 8_000
SPARE_TICKET_COUNT = 20
OPEN_PURCHASE_STATES = ("waiting", "unanswered")


class CustomerCluster(StallCluster):
    """Its `members` are the staff devices."""

    def open_stall(self, member_count: int, staff_count: int) -> None:
        till = self.open_till(staff_count, [f"--ticket-cap={format_amount(TICKET_CAP)}"])
        self.wait_until_voting()
        self.code = till.run_command("invite", ["invite", "--stall"])["invite"]
        self.customers = [self.start_node() for _ in range(member_count - staff_count)]
        values = [SMALL_TICKET_VALUE] + [TICKET_VALUE] * (len(self.customers) + SPARE_TICKET_COUNT)
        self._unsold_tickets = self.issue_rows("ticket", "\n".join(["amount", *map(format_amount, values)]), [])
        self.ticket_texts: dict[Node, str] = {}
        self.ticket_keys: dict[Node, str] = {}
        for node in self.customers:
            node.group_id = till.group_id
            self.sell_ticket(node)
        self._collector = self.run_issuer_command("collector")["collector"]
        self._payout_count = 0

    def sell_ticket(self, node: Node) -> None:
        self.ticket_texts[node] = self._unsold_tickets.pop(0)
        self.ticket_keys[node] = node.run_command("add_ticket", ["ticket", "add", self.ticket_texts[node]])["key"]

    def list_stalls(self, node: Node) -> list[Json]:
        """Returns the statuses of the node's stalls, including failover stalls and visited ones."""
        return list(node.call_api("groups", "/v1/groups").get("groups", []))

    def collect_statements(self, *options: str) -> Json:
        transport = f"--transport={self.proxy.get_transport(MAX_NODE_COUNT - 1)}"
        output = f"--output={self.output_directory}/statements"
        command = ["collect", self._collector, transport, output, "--idle-timeout=4", *options]
        return self.nodes[0].run_command("collect", command)

    def settle_files(self, operation: str, command: str, directory_name: str, *options: str) -> None:
        root = self.output_directory
        files = [f"{root}/{directory_name}", f"--tickets={root}/tickets.csv", f"--vendors={root}/vendors.csv"]
        self.nodes[0].run_command(operation, [command, *files, f"--issuer={self.issuer}", *options])

    def pay_out(self, operation: str, *options: str) -> None:
        journal = [f"--journal={self.output_directory}/payouts", *([] if self._payout_count else ["--new-journal"])]
        self.settle_files(operation, "payout", "statements", *journal, *options)
        self._payout_count += 1


class CustomerWorkload(Workload):
    def start_devices(self, cluster: CustomerCluster) -> None:
        for node in cluster.customers:
            self.start_payer_thread(self._send_purchases, node, cluster.code)
        for node in cluster.members:
            self.start_payer_thread(self._send_refunds, node, cluster)

    def repeat_requests(self, node: Node, generator: random.Random) -> None:
        requests = [request for payer, request in self.requests if payer is node]
        for request in requests[-5:] + generator.sample(requests, min(5, len(requests))):
            self._submit_purchase(node, request, generator)
            node.call_api("poll", f"/submissions/{request['id']}?wait_ms=1500", {"id": request["id"]})

    def _send_purchases(self, node: Node, code: str) -> None:
        generator = random.Random(f"{self._seed}-{node.index}")
        acknowledged: list[Json] = []
        for number in itertools.count():
            if self._stopped.wait(generator.expovariate(self._thread_rate)):
                return
            purchase_id = f"n{node.index}-{number}"
            body = {"id": purchase_id, "code": code, "amount": generator.randint(2, 300), "reference": purchase_id}
            body |= {"timeout_s": 5, "is_further_order": generator.random() < 0.2}
            request = {"id": purchase_id, "method": "POST", "body": body}
            # Only the first call may claim that the id is new, because a retry can reach a second device.
            first_request = request | {"body": body | {"is_new_id": True}}
            response = node.call_api("submit", "/v1/stall-payments", first_request) if number % 2 else None
            if not response or response.get("error", {}).get("retryable"):
                response = self._submit_purchase(node, request, generator)
            if "error" in response:
                continue
            self.requests.append((node, request))
            if acknowledged and not body["is_further_order"]:
                node.call_api("overlap", f"/submissions/{acknowledged[-1]['id']}", {"next_id": purchase_id})
            acknowledged.append(request)
            if generator.random() < 0.75:
                node.call_api("poll", f"/submissions/{purchase_id}?wait_ms=4000", {"id": purchase_id})
            if generator.random() < 0.3:
                self._submit_purchase(node, generator.choice(acknowledged[-generator.choice([3, 300]) :]), generator)
            if generator.random() < 0.1:
                node.call_api("ask", "/wake", {"method": "POST"})
            node.call_api("purchases", "/v1/purchases?limit=5")

    def _submit_purchase(self, node: Node, request: Json, generator: random.Random) -> Json:
        """Submits through the CLI in 15% of the calls, and otherwise through HTTP."""
        if generator.random() >= 0.15:
            return self.submit_until_answered(node, "submit", "/v1/stall-payments", request)
        body = request["body"]
        options = [f"--id={body['id']}", f"--memo={body['id']}", "--lapse-after=5", "--timeout=1"]
        options += ["--further-order"] if body["is_further_order"] else []
        return node.run_command("submit", ["buy", body["code"], format_amount(body["amount"]), *options], request)

    def _send_refunds(self, node: Node, cluster: CustomerCluster) -> None:
        """Refunds over half of each stall's newest sale, so that two refunds of one sale must not both apply."""
        numbers = itertools.count()
        while not self._stopped.wait(1):
            for group_id in (status["group_id"] for status in cluster.list_stalls(node)):
                route, stall = f"/v1/groups/{group_id}", {"group_id": group_id}
                entries = node.call_api("sales", f"{route}/sales?order=descending&limit=20", stall).get("entries", [])
                for sale in [entry for entry in entries if entry["refunded_position"] is None][:1]:
                    refund_id = f"r{node.index}-{next(numbers)}"
                    refund = {"position": sale["position"], "amount": sale["amount"] // 2 + 1, "reference": refund_id}
                    request = {"id": refund_id, "body": {"refund": refund}, **stall}
                    node.call_api("refund", f"{route}/submissions/{refund_id}?wait_ms=1000", request)


def replace_directory(path: Path, replacement: Path) -> None:
    shutil.rmtree(path)
    replacement.rename(path)


class CustomerFaults(Faults):
    """The inherited faults apply to the staff devices."""

    _cluster: CustomerCluster

    def kill_till(self) -> None:
        self._restart_nodes(self._cluster.members[:1], signal.SIGKILL)

    def fail_over(self) -> None:
        """Kills the till for 15 s. Half of the customers give up their signed purchase there, and pay again."""
        till = self._cluster.members[0]
        till.stop_process(signal.SIGKILL)
        time.sleep(5)
        for node in self._sample_customers():
            node.call_api("abandon", "/leave", {"method": "POST"})
        time.sleep(10)
        till.start_process()

    def pause_till(self) -> None:
        self._pause_nodes(self._cluster.members[:1])

    def partition_till_with_customers(self) -> None:
        self._partition_nodes([self._cluster.members[0], *self._sample_customers()])
        self._cluster.proxy.set_partition([])

    def partition_staff_in_half(self) -> None:
        self._partition_nodes([*self._cluster.members[::2], *self._sample_customers()])
        self._cluster.proxy.set_partition([])

    def kill_staff_and_customers(self) -> None:
        self._restart_nodes(self._cluster.nodes, signal.SIGKILL)

    def kill_devices_repeatedly(self) -> None:
        for _ in range(20):
            node = self._generator.choice(self._cluster.nodes)
            node.stop_process(signal.SIGKILL)
            node.start_process()
            time.sleep(self._generator.uniform(0, 0.4))

    def pause_customers(self) -> None:
        self._pause_nodes(self._sample_customers())

    def restore_customer(self) -> None:
        self._restore_customer(is_moved=False)

    def restore_customer_on_second_device(self) -> None:
        self._restore_customer(is_moved=True)

    def wipe_customer(self) -> None:
        """Keeps the key and the state directory, and adds the same ticket again."""
        node = self._generator.choice(self._cluster.customers)
        node.stop_process(signal.SIGKILL)
        node.delete_all_but_key(is_state_deleted=False)
        node.start_process()
        node.run_command("add_ticket", ["ticket", "add", self._cluster.ticket_texts[node]])
        self._workload.repeat_requests(node, self._generator)

    def move_customer_key(self) -> None:
        node = self._generator.choice(self._cluster.customers)
        node.stop_process(signal.SIGKILL)
        node.delete_all_but_key(is_state_deleted=True)
        self._start_on_second_device(node)

    def restore_till(self) -> None:
        """Runs a backup on the only staff device, which must confirm nothing, and then returns to its latest files."""
        till = self._cluster.members[0]
        backup = self._back_up_directory(till)
        latest_paths = {path: Path(f"{path}.latest") for path in (till.directory, till.state_directory)}
        for path, latest_path in latest_paths.items():
            shutil.copytree(path, latest_path)
        replace_directory(till.directory, backup)
        till.start_process()
        self._hold_sides([self._cluster.customers])
        till.stop_process(signal.SIGKILL)
        for path, latest_path in latest_paths.items():
            replace_directory(path, latest_path)
        till.start_process()

    def block_ticket(self) -> None:
        """Delivers a block by collector, lets its customer try to pay, and then sells that customer another ticket."""
        cluster = self._cluster
        node, path = self._generator.choice(cluster.customers), cluster.output_directory / "blocks.bin"
        path.unlink(missing_ok=True)
        cluster.run_issuer_command("block", cluster.ticket_keys[node])
        cluster.run_issuer_command("block-list", f"--output={path}")
        for stall in cluster.collect_statements(f"--blocks={path}").get("stalls", []):
            if stall["missing_blocks"] == 0:
                request = {"ticket": cluster.ticket_keys[node], "group_id": stall["group"]}
                self._recorder.append_record("block", node.index, self._recorder.get_time(), request, {})
        time.sleep(3)
        cluster.sell_ticket(node)

    def pay_out_during_event(self) -> None:
        self._cluster.collect_statements()
        self._cluster.pay_out("payout")

    def _back_up_directory(self, node: Node) -> Path:
        """Returns a copy of the node's data directory that is 2 to 5 s old, and leaves the node stopped."""
        backup = node.directory.with_suffix(".backup")
        node.stop_process(signal.SIGKILL)
        shutil.copytree(node.directory, backup)
        node.start_process()
        time.sleep(self._generator.uniform(2, 5))
        node.stop_process(signal.SIGKILL)
        return backup

    def _restore_customer(self, is_moved: bool) -> None:
        node = self._generator.choice(self._cluster.customers)
        replace_directory(node.directory, self._back_up_directory(node))
        if is_moved:
            shutil.rmtree(node.state_directory)
            self._start_on_second_device(node)
        else:
            node.start_process()
            self._workload.repeat_requests(node, self._generator)

    def _start_on_second_device(self, node: Node) -> None:
        self._recorder.append_record("move", node.index, self._recorder.get_time(), {}, {})
        node.start_process()
        self._cluster.sell_ticket(node)
        self._workload.repeat_requests(node, self._generator)

    def _sample_customers(self) -> list[Node]:
        return self._generator.sample(self._cluster.customers, len(self._cluster.customers) // 2)

    def _get_others(self, nodes: Sequence[Node]) -> list[Node]:
        return [node for node in self._cluster.nodes if node not in nodes]


CUSTOMER_FAULT_NAMES = [name for name in vars(CustomerFaults) if not name.startswith("_")]


def get_customer_fault_names(staff_count: int) -> list[str]:
    """With two or three staff devices, each may be the only voter of a stall, which a lost store stops for good."""
    names = [name for name in CUSTOMER_FAULT_NAMES if name != "restore_till" or staff_count == 1]
    return names + (["wipe_disk", "roll_back_disk", "move_device", "fill_disks"] if staff_count >= 4 else [])


def settle_from_receipts(cluster: CustomerCluster) -> None:
    """Settles from the customers' receipts alone, as if every staff device were lost."""
    for node in cluster.customers:
        output = f"--output={cluster.output_directory}/receipts"
        node.run_command("evidence", ["ticket", "evidence", "--all-receipts", output])
    cluster.settle_files("settle_receipts", "settle", "receipts")


def dissolve_stalls(cluster: CustomerCluster) -> None:
    def dissolve_open_stalls() -> list[str]:
        statuses = [(node, status) for node in cluster.members for status in cluster.list_stalls(node)]
        remaining = [(node, status) for node, status in statuses if status["phase"] != "dissolved"]
        for node, status in remaining:
            if status["stall"]["till"] == node.key:
                node.run_command("close", ["dissolve", f"--group={status['group_id']}"])
        return [f"node {node.index} is {status['phase']} in {status['group_id']}" for node, status in remaining]

    wait_until_empty("stalls are not dissolved", dissolve_open_stalls)


def read_pages(node: Node, operation: str, path: str, field: str, request: Json) -> list[Json]:
    items: list[Json] = []
    cursor = ""
    while (page := node.call_api(operation, f"{path}limit=1000{cursor}", request)).get(field):
        items += page[field]
        cursor = f"&cursor={page['next_cursor']}"
    return items


def fetch_missing_results(cluster: CustomerCluster) -> None:
    """Has each customer ask its stalls, until it is current at each and has no open purchase."""

    def find_open_purchases() -> list[str]:
        remaining = []
        for node in cluster.customers:
            for group_id in (status["group_id"] for status in cluster.list_stalls(node)):
                if node.run_command("ask", ["wake", f"--group={group_id}", "--timeout=5"])["exit_status"]:
                    remaining.append(f"node {node.index} at {group_id}")
            purchases = read_pages(node, "purchases", "/v1/purchases?", "purchases", {})
            remaining += [purchase["id"] for purchase in purchases if purchase["state"] in OPEN_PURCHASE_STATES]
        return remaining

    wait_until_empty("customers lack results", find_open_purchases)


def run_customer_audit(
    cluster: CustomerCluster, member_count: int, staff_count: int, rate: float, seed: int, fault_names: list[str]
) -> None:
    cluster.open_stall(member_count, staff_count)
    workload = CustomerWorkload(cluster, seed, 2 * rate / len(cluster.customers))
    workload.start_devices(cluster)
    with cluster.record_timeout():
        inject_faults(cluster, CustomerFaults(cluster, workload, seed), fault_names, random.Random(seed))
        settle_from_receipts(cluster)
        dissolve_stalls(cluster)
    workload.stop_payments()
    with cluster.record_timeout():
        dissolve_stalls(cluster)
        cluster.wait_until_dissolved()
        fetch_missing_results(cluster)
    for node in cluster.customers:
        read_pages(node, "final_purchases", "/v1/purchases?", "purchases", {})
        node.run_command("tickets", ["ticket", "list"])
    for node in cluster.members:
        for group_id in (status["group_id"] for status in cluster.list_stalls(node)):
            read_pages(node, "page", f"/v1/groups/{group_id}/entries?scope=all&", "entries", {"group_id": group_id})
    challenge = "--challenge=" + cluster.nodes[0].run_command("issue", ["issuer", "challenge"])["challenge"]
    cluster.collect_statements(challenge)
    cluster.settle_files("settle", "settle", "statements", challenge)
    for _ in range(2):
        cluster.pay_out("final_payout", challenge, "--final")
