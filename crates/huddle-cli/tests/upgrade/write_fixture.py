#!/usr/bin/env python3
"""Writes the data directories and files of a small festival, for the upgrade test.

Usage: write_fixture.py HUDDLE_BINARY OUTPUT.tar.xz
"""

import json
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

BINARY = os.path.abspath(sys.argv[1])
OUTPUT_PATH = os.path.abspath(sys.argv[2])
TIMEOUT_S = 90
PROCESSES = ExitStack()


def run_text(line: str) -> str:
    return subprocess.run([BINARY, *line.split()], stdout=subprocess.PIPE, text=True, check=True).stdout.strip()


def start_process(line: str) -> tuple[subprocess.Popen[str], str]:
    """Returns the process and its first line of output."""
    process = subprocess.Popen([BINARY, *line.split()], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    PROCESSES.callback(process.kill)
    assert process.stdout is not None
    return process, process.stdout.readline()


def wait_until(predicate: Callable[[], Any]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition was false for {TIMEOUT_S} s")
        time.sleep(0.1)


class Node:
    def __init__(self, name: str, radio_address: str) -> None:
        self.name, self.radio_address = name, radio_address
        os.environ["HUDDLE_STATE_DIR"] = os.path.abspath(f"{name}.state")
        self.process, _ = start_process(f"node --supervised --data-dir {name} --transport radio:{radio_address}")

    def run_text(self, line: str) -> str:
        return run_text(f"{line} --data-dir {self.name}")

    def run_json(self, line: str) -> Any:
        return json.loads(self.run_text(f"{line} --json"))

    def wait_for_position(self, position: int) -> None:
        wait_until(lambda: self.run_json("status")["log_head"]["length"] > position)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def clone_device(self) -> None:
        """Kills the node, and copies its directories to the name with the suffix 2."""
        self.kill_process()
        for path in self.list_directories():
            shutil.copytree(path, path.with_stem(f"{self.name}2"))

    def delete_device(self) -> None:
        self.kill_process()
        for path in self.list_directories():
            shutil.rmtree(path)

    def list_directories(self) -> list[Path]:
        return [path for path in [Path(self.name), Path(f"{self.name}.state")] if path.exists()]

    def save_state(self) -> None:
        """Records what the node reports, and kills it."""
        commands = ["status", "export", "balance", "pending", "ticket list"]
        state = {command: self.run_json(command) for command in commands}
        Path(f"{self.name}.json").write_text(json.dumps(state))
        self.kill_process()


def start_radio() -> str:
    return str(json.loads(start_process("radio --json --listen 127.0.0.1:0 --loss 0")[1])["address"])


def form_group(group_name: str, names: list[str], options: str) -> list[Node]:
    radio_address = start_radio()
    nodes = [Node(name, radio_address) for name in names]
    nodes[0].run_text(f"create {group_name} --name {names[0]} {options}")
    for node in nodes[1:]:
        node.run_text(f"join {nodes[0].run_text('invite')} --name {node.name}")
    wait_until(lambda: nodes[0].run_json("status")["voter_count"] == len(names))
    return nodes


def write_kitty() -> None:
    ann, ben, cleo, dev, eva, fay = form_group("Camp", ["Ann", "Ben", "Cleo", "Dev", "Eva", "Fay"], "--credit-limit 40")
    ann.run_text("deposit 100")
    position = ann.run_json("pay Ben 12.50 --memo Groceries")["position"]
    ben.wait_for_position(position)
    ben.run_text(f"refund {position} 2.50")
    ann.run_text(f"receipt {position} --output proofs/receipt.json")
    position = ben.run_json("split 30 Ann Cleo Dev")["position"]
    wait_until(lambda: cleo.run_json("requests"))
    cleo.run_text(f"pay-request {position}")
    fay.run_text("pay Ann 1")
    fay.run_text("leave")
    wait_until(lambda: fay.run_json("status")["phase"] == "left")
    fay.save_state()
    Path("invite.txt").write_text(ann.run_text("invite"))
    eva.save_state()
    while ann.run_json("status")["voter_count"] > 4:
        dev.run_text("pay Cleo 0.01")
    position = ann.run_json("pay Dev 3")["position"]
    for node in [dev, cleo, ben]:
        node.wait_for_position(position)
    for node in [dev, cleo]:
        node.save_state()
    ben.run_text("pay Ann 4 --id pending --no-wait")
    ann.run_text("statement --timeout 0 --output statements/Camp.json")
    for node in [ben, ann]:
        node.save_state()


def write_stalls() -> None:
    issuer = run_text("issuer create-key issuer.key")
    Path("issuer.txt").write_text(issuer)
    Path("orders.csv").write_text("amount\n50\n30\n20\n")
    run_text("issuer ticket --csv orders.csv --output tickets.csv --key issuer.key")
    rows = Path("tickets.csv").read_text().replace("\n", ",").split(",")
    tickets = [cell.strip() for cell in rows if cell.startswith("huddle-ticket:")]
    radio_address, group_ids = start_radio(), []
    for vendor_name, customer_name, amount in [("Bea", "Copy", "8"), ("Tia", "Ada", "12.50")]:
        vendor, customer = Node(vendor_name, radio_address), Node(customer_name, radio_address)
        status = vendor.run_json(f"create {vendor_name}Stall --name {vendor_name} --issuer {issuer}")
        group_ids.append(status["group_id"])
        code = vendor.run_text("invite --stall")
        customer.run_text(f"ticket add {tickets[0]}")
        position = customer.run_json(f"buy {code} {amount} --name {customer_name}")["position"]
        if vendor_name == "Bea":
            vendor.run_text("dissolve")
            vendor.run_text("statement --output statements/BeaStall.json")
            vendor.save_state()
            customer.delete_device()
    Path("stalls.csv").write_text("\n".join(["group", *group_ids]))
    Path("code.txt").write_text(code)
    Path("ticket.txt").write_text(tickets[2])
    vendor.wait_for_position(position)
    vendor.run_text(f"refund {position} 2.50")
    account = f"--group {group_ids[1]} --account {customer.run_json('status')['key']}"
    Path("top-up.txt").write_text(run_text(f"issuer top-up 5 {account} --key issuer.key"))
    customer.run_text(f"ticket add {tickets[1]}")
    vendor.run_text("statement --output statements/TiaStall.json")
    position = customer.run_json(f"buy {code} 6 --name Ada")["position"]
    vendor.wait_for_position(position + 1)
    vendor.save_state()
    customer.save_state()


def write_conflict_proofs() -> None:
    """Runs copies of two voters out of range of the originals, so that both pairs sign different histories."""
    nodes = form_group("Twins", ["Gus", "Hal"], "--credit-limit 40")
    for node in nodes:
        node.clone_device()
    for suffix, amount in [("", 1), ("2", 2)]:
        radio_address = start_radio()
        gus, hal = (Node(f"{node.name}{suffix}", radio_address) for node in nodes)
        gus.run_text(f"pay Hal {amount}")
        gus.run_text("dissolve")
        gus.run_text(f"statement --output proofs/branch{amount}.json")
        for node in [gus, hal]:
            node.delete_device()
    subprocess.run([BINARY, "settle", "proofs", "--output", "conflict"], stdout=subprocess.DEVNULL, check=False)
    shutil.copytree("conflict/proofs", "proofs", dirs_exist_ok=True)
    shutil.rmtree("conflict")


def write_fork_proof() -> None:
    """Runs two copies of one voter in range of the others. Each signs another payment."""
    nodes = form_group("Fork", ["Ida", "Jo", "Kim", "Lou"], "--credit-limit 40")
    time.sleep(3)
    nodes[3].clone_device()
    nodes[3:] = (Node(name, nodes[0].radio_address) for name in ["Lou", "Lou2"])
    for node in nodes[3:]:
        # The node refuses the payment if the events that it signed as it started have already exposed it.
        subprocess.run([BINARY, "pay", "Ida", "1", "--no-wait", "--data-dir", node.name], check=False)
    wait_until(lambda: nodes[0].run_json("proofs --output proofs"))
    for node in nodes:
        node.delete_device()


def write_fixture() -> None:
    os.mkdir("statements")
    os.mkdir("proofs")
    write_conflict_proofs()
    write_fork_proof()
    write_kitty()
    write_stalls()
    run_text(
        f"settle statements --issuer {Path('issuer.txt').read_text()} --tickets tickets.csv "
        "--stalls stalls.csv --output settlement"
    )
    findings = {
        str(path): json.loads(run_text(f"verify {path} --json"))["group_ids"]
        for directory in ["proofs", "statements", "settlement/proofs"]
        for path in Path(directory).iterdir()
    }
    Path("files.json").write_text(json.dumps(findings))


def filter_entry(entry: tarfile.TarInfo) -> tarfile.TarInfo | None:
    if Path(entry.name).name.startswith("api-"):
        return None
    entry.uid = entry.gid = 0
    entry.uname = entry.gname = ""
    return entry


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, PROCESSES:
        os.chdir(directory)
        write_fixture()
        with tarfile.open(OUTPUT_PATH, "w:xz") as archive:
            archive.add(".", filter=filter_entry)
