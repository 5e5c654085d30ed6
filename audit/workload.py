"""Clients that pay, retry, poll and stream at every member."""

import itertools
import random
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from .cluster import Cluster
from .history import Json
from .node import Node

PAYER_THREADS_PER_NODE = 2
RETRY_INTERVAL_SECONDS = 0.1
REPEAT_COUNT = 150
OVERLOAD_THREADS_PER_NODE = 48


class Workload:
    def __init__(self, cluster: Cluster, seed: int, payments_per_node_second: float) -> None:
        self._cluster = cluster
        self._seed = seed
        self._thread_rate = payments_per_node_second / PAYER_THREADS_PER_NODE
        self._stopped = threading.Event()
        self._payer_threads: list[threading.Thread] = []
        self.requests: list[tuple[Node, Json]] = []

    def start_clients(self, node: Node) -> None:
        for number in range(PAYER_THREADS_PER_NODE):
            self.start_payer_thread(self._send_payments, node, f"n{node.index}t{number}")
        self.start_observers(node)

    def start_payer_thread(self, target: Callable[..., None], *arguments: object) -> None:
        """Starts a thread that `stop_payments` joins."""
        self._payer_threads.append(thread := threading.Thread(target=target, args=arguments, daemon=True))
        thread.start()

    def submit_until_answered(self, node: Node, operation: str, path: str, request: Json) -> Json:
        """Repeats `request` while its error is retryable and the workload runs."""
        while (response := node.call_api(operation, path, request)).get("error", {}).get("retryable"):
            if self._stopped.wait(RETRY_INTERVAL_SECONDS):
                break
        return response

    def start_observers(self, node: Node) -> None:
        streams = [threading.Thread(target=self._follow_stream, args=[node, s], daemon=True) for s in ("own", "all")]
        for thread in [*streams, threading.Thread(target=self._poll_state, args=[node], daemon=True)]:
            thread.start()

    def stop_payments(self) -> None:
        self._stopped.set()
        for thread in self._payer_threads:
            thread.join()

    def repeat_requests(self, node: Node, generator: random.Random) -> None:
        """Repeats the node's newest requests and as many random ones, in a random order."""
        requests = [request for payer, request in self.requests if payer is node]
        repeated = requests[-REPEAT_COUNT:] + generator.sample(requests, min(REPEAT_COUNT, len(requests)))
        for request in generator.sample(repeated, len(repeated)):
            node.call_api("submit", f"/submissions/{request['id']}", request)

    @contextmanager
    def overload_nodes(self, nodes: list[Node]) -> Iterator[None]:
        """Submits with no delay and no retry until the context exits, so that a refused id must never execute."""
        ended, id_prefix = threading.Event(), f"o{len(self.requests)}"

        def send_burst(node: Node, thread_index: int) -> None:
            generator = random.Random(f"{self._seed}-{thread_index}")
            for number in itertools.takewhile(lambda _: not ended.is_set(), itertools.count()):
                request = self._create_payment(node, f"{id_prefix}t{thread_index}-{number}", generator)
                self.requests.append((node, request))
                if "error" in node.call_api("submit", f"/submissions/{request['id']}", request):
                    ended.wait(5 * RETRY_INTERVAL_SECONDS)

        payers = enumerate(nodes * OVERLOAD_THREADS_PER_NODE)
        threads = [threading.Thread(target=send_burst, args=[node, index], daemon=True) for index, node in payers]
        self._payer_threads += threads
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            ended.set()

    def _send_payments(self, node: Node, id_prefix: str) -> None:
        generator = random.Random(f"{self._seed}{id_prefix}")
        acknowledged: list[Json] = []
        for number in itertools.count():
            if self._stopped.wait(generator.expovariate(self._thread_rate)) or node not in self._cluster.members:
                return
            request = self._create_payment(node, f"{id_prefix}-{number}", generator)
            self.requests.append((node, request))
            while (response := submit_payment(node, request, generator)).get("error", {}).get("retryable"):
                if self._stopped.wait(RETRY_INTERVAL_SECONDS):
                    return
            if "state" in response:
                acknowledged.append(request)
            if acknowledged and generator.random() < 0.3:
                repeat_payment(node, generator.choice(acknowledged[-generator.choice([3, 30, 3000]) :]), generator)

    def _create_payment(self, node: Node, submission_id: str, generator: random.Random) -> Json:
        payees = [member.key for member in self._cluster.members if member is not node]
        if generator.random() < 0.25:
            # Equal transfers under different ids must not be mistaken for each other.
            transfer = {"payee": payees[0], "amount": 1, "reference": ""}
        else:
            amount = 10**8 if generator.random() < 0.02 else generator.randint(2, 300)
            transfer = {"payee": generator.choice(payees), "amount": amount, "reference": submission_id}
        return {"id": submission_id, "body": {"transfer": transfer}}

    def _follow_stream(self, node: Node, scope: str) -> None:
        cursor = 0
        while not self._stopped.wait(RETRY_INTERVAL_SECONDS):
            cursor = node.stream_entries(scope, cursor)

    def _poll_state(self, node: Node) -> None:
        while not self._stopped.wait(RETRY_INTERVAL_SECONDS):
            if "error" not in (status := node.call_api("status", "")):
                node.call_api("balance", "/balance", {"earlier_length": status["log_head"]["length"]})


def format_amount(minor_units: int) -> str:
    return "{}.{:02}".format(*divmod(minor_units, 100))


def submit_payment(node: Node, request: Json, generator: random.Random) -> Json:
    """Submits through the CLI in 5% of the calls, and otherwise through HTTP."""
    if generator.random() >= 0.05:
        wait_ms = 1000 if generator.random() < 0.1 else 0
        return node.call_api("submit", f"/submissions/{request['id']}?wait_ms={wait_ms}", request)
    transfer = request["body"]["transfer"]
    amount = format_amount(transfer["amount"])
    options = [f"--id={request['id']}", f"--memo={transfer['reference']}", "--timeout=1"]
    return node.run_command("submit", ["pay", transfer["payee"], amount, *options], request)


def repeat_payment(node: Node, request: Json, generator: random.Random) -> None:
    """Repeats an acknowledged id, in 10% of the calls with another amount."""
    if generator.random() >= 0.1:
        submit_payment(node, request, generator)
    else:
        body = {"transfer": {**request["body"]["transfer"], "amount": 10**9, "reference": request["id"]}}
        node.call_api("submit", f"/submissions/{request['id']}", {"id": request["id"], "body": body})
