#!/usr/bin/env python3
"""Writes the data directories and files of a small festival, for the upgrade test.

Usage: write_fixture.py HUDDLE_BINARY OUTPUT.tar.xz [FIXTURE.tar.xz | --restored]

With FIXTURE, it instead writes `golden.json`: the output of each read command on each device of that fixture.
With --restored, it writes only a customer whose data directory is a backup.
"""

import csv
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
FIXTURE_PATHS = [os.path.abspath(path) for path in sys.argv[3:] if path != "--restored"]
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

    def run_unchecked(self, line: str) -> None:
        """Runs a command that may be refused, or time out."""
        subprocess.run([BINARY, *line.split(), "--data-dir", self.name], check=False)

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


def read_column(path: str, name: str) -> list[str]:
    return [row[name] for row in csv.DictReader(Path(path).read_text(encoding="utf-8-sig").splitlines())]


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


def write_vendor_stalls() -> None:
    """Writes the stalls of a second issuer, whose files are in the directory `market`."""
    os.makedirs("market/statements")
    key_option = "--key market/issuer.key"
    Path("market/issuer.txt").write_text(run_text("issuer create-key market/issuer.key"))
    Path("market/orders.csv").write_text("amount\n10\n40\n25\n70\n33\n")
    Path("market/names.csv").write_text("name\nTacos\nBeer\n")
    run_text(f"issuer ticket --csv market/orders.csv --output market/tickets.csv {key_option}")
    run_text(f"issuer vendor --csv market/names.csv --output market/vendors.csv {key_option}")
    tickets, vendors = read_column("market/tickets.csv", "ticket"), read_column("market/vendors.csv", "vendor")
    radio_address = start_radio()
    vic, sam, uma, cat, dan, eli, pia = (
        Node(name, radio_address) for name in ["Vic", "Sam", "Uma", "Cat", "Dan", "Eli", "Pia"]
    )
    for customer, ticket in zip([cat, cat, dan, eli, pia], tickets, strict=True):
        customer.run_text(f"ticket add {ticket}")

    # Uma deletes a stall without a sale, and keeps its statement as evidence.
    uma.run_text(f"stall open {vendors[1]}")
    uma.run_text("dissolve")
    uma.run_text("delete --discard-records")
    uma.run_text(f"stall open {vendors[1]}")
    beer_code = uma.run_text("invite --stall")
    eli.run_text(f"buy {beer_code} 5 --id deleted")
    eli.run_text("leave")
    wait_until(lambda: eli.run_json("status")["phase"] == "left")
    eli.run_text("delete --discard-records")

    vic.run_text(f"stall open {vendors[0]}")
    sam.run_text(f"join {vic.run_text('invite')} --name Sam")
    code = vic.run_text("invite --stall")
    position = cat.run_json(f"buy {code} 12 --name Cat --id two-tickets")["position"]
    vic.wait_for_position(position)
    vic.run_text(f"refund {position} 3")
    wait_until(lambda: sum(ticket["remaining"] for ticket in cat.run_json("ticket list")) == 4100)
    price_code = vic.run_text("stall price 4")
    cat.run_text(f"buy {price_code} 4 --id priced")
    dan.run_text(f"buy {code} 6 --name Dan")
    vic.run_text(f"ticket block {run_text(f'issuer block {tickets[2]} {key_option}')}")
    dan.run_unchecked(f"buy {code} 1 --id blocked")
    sam.wait_for_position(vic.run_json("status")["log_head"]["length"] - 1)
    vic.run_text("statement --output market/statements/Vic.json")
    vic.kill_process()

    # The till is gone, and the staff replace the stall.
    sam.run_text("statement --timeout 0 --output market/statements/Sam-lost.json")
    sam.run_text("stall reopen")
    code = sam.run_text("invite --stall")
    Path("market/code.txt").write_text(code)
    cat.run_text(f"buy {code} 5 --name Cat --id reopened")
    pia.run_text(f"buy {code} 1 --name Pia")
    sam.run_text("statement --output market/statements/Sam.json")
    uma.run_text("statement --output market/statements/Uma.json")
    uma.run_text("ticket evidence --output market/statements")
    uma.kill_process()
    write_signed_purchase(pia, sam, code)
    cat.run_unchecked(f"buy {beer_code} 2 --id lapsed --lapse-after 5")
    eli.run_text(f"buy {beer_code} 2 --id unsigned --lapse-after 600 --no-wait")
    cat.run_text("ticket evidence --output market/statements")
    for node in [cat, dan, eli]:
        node.kill_process()
    run_text(
        f"settle market/statements --issuer {Path('market/issuer.txt').read_text()} --tickets market/tickets.csv "
        "--vendors market/vendors.csv --output market/settlement"
    )


def write_signed_purchase(customer: Node, till: Node, code: str) -> None:
    """Stops both nodes while `customer` holds a signed purchase with the id `signed` that `till` has not ordered."""
    remaining = customer.run_json("ticket list")[0]["remaining"]
    till.kill_process()
    customer.run_text(f"buy {code} 7 --id signed --lapse-after 600 --no-wait")
    wait_until(lambda: customer.run_json("ticket list")[0]["remaining"] < remaining)
    customer.kill_process()


def write_unfinished_join() -> None:
    """Writes a store that has an invite and a pending payment, but has never fetched the ledger."""
    nia = Node("Nia", start_radio())
    nia.run_unchecked(f"join {Path('invite.txt').read_text()} --name Nia --timeout 1")
    nia.run_text(f"pay {json.loads(Path('Ann.json').read_text())['status']['key']} 2 --id pending --no-wait")
    nia.kill_process()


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
        node.run_unchecked("pay Ida 1 --no-wait")
    wait_until(lambda: nodes[0].run_json("proofs --output proofs"))
    for node in nodes:
        node.delete_device()


def write_restored_customer() -> None:
    """Writes a customer that has spent 35.00 of 50.00, and whose data directory precedes the last 30.00."""
    issuer = run_text("issuer create-key issuer.key")
    radio_address = start_radio()
    till, customer = Node("Till", radio_address), Node("Rita", radio_address)
    till.run_text(f"create Bar --name Till --issuer {issuer}")
    code = till.run_text("invite --stall")
    customer.run_text(f"ticket add {run_text('issuer ticket 50 --key issuer.key')}")
    customer.run_text(f"buy {code} 5")
    customer.kill_process()
    shutil.copytree("Rita", "backup")
    customer = Node("Rita", radio_address)
    customer.run_text(f"buy {code} 30")
    customer.kill_process()
    till.delete_device()
    shutil.rmtree("Rita")
    os.rename("backup", "Rita")


def write_fixture() -> None:
    os.mkdir("statements")
    os.mkdir("proofs")
    write_conflict_proofs()
    write_fork_proof()
    write_kitty()
    write_stalls()
    write_vendor_stalls()
    write_unfinished_join()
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


def record_command(node: Node, line: str) -> dict[str, Any]:
    """Returns the exit status and the output of `line`. Output that is not JSON is returned as a string."""
    result = subprocess.run([BINARY, *line.split(), "--data-dir", node.name], capture_output=True, text=True)
    output = json.loads(result.stdout) if line.endswith("--json") else result.stdout
    return {"line": line, "exit_code": result.returncode, "output": output}


def record_group(node: Node, group_id: str) -> list[dict[str, Any]]:
    """Runs `statement` and `receipt` last, because they make a voter order a checkpoint."""

    def record_line(line: str, suffix: str = " --json") -> dict[str, Any]:
        return record_command(node, f"{line} --group {group_id}{suffix}")

    lines = ["status", "balance --timeout 0", "members", "pending", "requests", "stall sales", "proofs", "debts"]
    lines += ["history --limit 1000", "history --all --limit 1000", "export", "export --all"]
    records = [record_line(line) for line in lines] + [record_line("export", "")]
    outputs = {line: record["output"] for line, record in zip(lines, records, strict=False)}
    entries = outputs["history --limit 1000"].get("entries", [])
    submission_ids = {entry["submission_id"] for entry in entries if entry.get("submission_id")}
    submission_ids |= {submission["id"] for submission in outputs["pending"]} | {"lapsed"}
    records += [record_line(f"wait {submission_id} --no-wait") for submission_id in sorted(submission_ids)]
    records += [record_line(f"requests {entry['position']}") for entry in entries if entry["kind"] == "request"]
    saving_lines = ["statement"] + [f"receipt {entry['position']}" for entry in entries[:2] + entries[2:][-1:]]
    for index, line in enumerate(saving_lines):
        path = f"{node.name}-{group_id[:8]}-{index}.proof"
        records.append(record_line(f"{line} --timeout 0 --output {path}"))
        if records[-1]["exit_code"] == 0:
            records.append(record_line(f"verify {path}"))
    return records


def write_golden(fixture_path: str) -> None:
    """Starts each device alone on a radio."""
    subprocess.run(["tar", "-xJf", fixture_path, "--one-top-level=fixture"], check=True)
    os.chdir("fixture")
    golden = {}
    for path in sorted(Path().glob("*/identity.key")):
        node = Node(path.parent.name, start_radio())
        lines = ["ticket list", "purchases", "ticket proofs", f"ticket evidence --output {node.name}.evidence"]
        records = [record_command(node, f"{line} --json") for line in lines]
        for group in node.run_json("groups")["groups"]:
            records += record_group(node, group["group_id"])
        golden[node.name] = records
        node.kill_process()
    os.chdir("..")
    shutil.rmtree("fixture")
    Path("golden.json").write_text(json.dumps(golden, indent=1))


def filter_entry(entry: tarfile.TarInfo) -> tarfile.TarInfo | None:
    if Path(entry.name).name.startswith("api-"):
        return None
    entry.uid = entry.gid = 0
    entry.uname = entry.gname = ""
    return entry


def write_archive(write_files: Callable[[], None]) -> None:
    """Runs `write_files` in an empty directory, which becomes the archive at OUTPUT_PATH."""
    with tempfile.TemporaryDirectory() as directory, PROCESSES:
        os.chdir(directory)
        write_files()
        with tarfile.open(OUTPUT_PATH, "w:xz") as archive:
            archive.add(".", filter=filter_entry)


if __name__ == "__main__":
    if FIXTURE_PATHS:
        write_archive(lambda: write_golden(FIXTURE_PATHS[0]))
    else:
        write_archive(write_restored_customer if "--restored" in sys.argv else write_fixture)
