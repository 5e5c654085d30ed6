"""One run: forms a group, injects faults under load, dissolves the group and reads every member's final state."""

import random
import time

from .cluster import Cluster
from .faults import Faults
from .node import Node
from .workload import Workload


def run_audit(cluster: Cluster, member_count: int, rate: float, seed: int, fault_names: list[str]) -> None:
    workload = Workload(cluster, seed, rate / member_count)
    for _ in range(member_count):
        cluster.add_member()
    for node in cluster.members:
        workload.start_clients(node)
    with cluster.record_timeout():
        faults = Faults(cluster, workload, seed)
        inject_faults(cluster, faults, fault_names, random.Random(seed))
        faults.dissolve_and_roll_back()
    read_results(cluster, workload)


def read_results(cluster: Cluster, workload: Workload) -> None:
    workload.stop_payments()
    for node, request in workload.requests:
        node.call_api("outcome", f"/submissions/{request['id']}", {"id": request["id"]})
    for node in cluster.members:
        read_final_state(node)
        verify_files(node)


def inject_faults(cluster: Cluster, faults: Faults, fault_names: list[str], generator: random.Random) -> None:
    recorder = cluster.recorder
    for name in fault_names:
        time.sleep(generator.uniform(0.5, 2))
        start = recorder.get_time()
        getattr(faults, name)()
        recorder.append_record("fault", None, start, {"name": name}, {})
        end = recorder.get_time()
        print(f"{start:6.1f} s to {end:6.1f} s: {name}", end="", flush=True)
        cluster.wait_until_voting()
        recorder.append_record("recovery", None, end, {"name": name}, {})
        print(f"; all vote {recorder.get_time() - end:.1f} s later")


def read_final_state(node: Node) -> None:
    for scope in ["own"] if node.call_api("status", "").get("is_customer") else ["all", "own"]:
        cursor = 0
        path = f"/entries?scope={scope}&limit=1000&cursor="
        while (page := node.call_api("page", f"{path}{cursor}", {"scope": scope})).get("entries"):
            cursor = page["next_cursor"]
    node.call_api("final_status", "")
    node.call_api("metrics", "/metrics")


def verify_files(node: Node) -> None:
    """Saves the node's statement, one receipt and its fork proofs, and verifies each offline."""
    directory = node.directory / "saved"
    directory.mkdir()
    node.call_api("statement", "/statement")
    node.run_command("save", ["statement", f"--output={directory / 'statement.json'}"])
    entries = node.run_command("history", ["history"]).get("entries", [])
    for entry in [entry for entry in entries if entry["kind"] == "transfer"][:1]:
        node.run_command("save", ["receipt", str(entry["position"]), f"--output={directory / 'receipt.json'}"])
    node.run_command("proofs", ["proofs", f"--output={directory}"])
    for path in directory.iterdir():
        node.run_command("verify", ["verify", str(path), f"--group={node.group_id}"])
