#!/usr/bin/env python3
"""Writes a festival whose groups are still running, for the upgrade test of a version that later releases run.

Usage: write_running_fixture.py HUDDLE_BINARY OUTPUT.tar.xz
"""

import json
from pathlib import Path

from write_fixture import Node, form_group, read_column, run_text, start_radio, wait_until, write_archive


def wait_for_same_log(nodes: list[Node], group_option: str = "") -> None:
    def read_head(node: Node) -> str:
        return json.dumps(node.run_json(f"status {group_option}")["log_head"])

    wait_until(lambda: len({read_head(node) for node in nodes}) == 1)


def write_kitty() -> None:
    """Ends without a quorum, with a pending payment and a pending expense."""
    nodes = ann, ben, cleo, dev = form_group("Camp", ["Ann", "Ben", "Cleo", "Dev"], "--credit-limit 40")
    ann.run_text("deposit 100")
    position = ann.run_json("pay Ben 12.50 --memo Groceries --id groceries")["position"]
    ben.wait_for_position(position)
    ben.run_text(f"refund {position} 2.50")
    position = ben.run_json("split 50 Ann Ben Cleo Dev --guest Gus --memo Fuel")["position"]
    wait_for_same_log(nodes)
    cleo.run_text(f"pay-request {position}")
    dev.run_text(f"cancel-request {position}")
    ann.run_text("repay Ben 4")
    wait_for_same_log(nodes)
    ann.run_text("statement --output kitties/Camp.json")
    Path("invite.txt").write_text(ann.run_text("invite"))
    for node in [cleo, dev]:
        node.kill_process()
    ben.run_text("pay Ann 4 --id pending-payment --no-wait")
    ann.run_text("split 8 Ann Ben --id pending-expense --no-wait")
    wait_until(lambda: all(len(node.run_json("debts")["provisional_entries"]) == 2 for node in [ben, ann]))
    for node in [ben, ann]:
        node.kill_process()


def write_continuation() -> None:
    """Two of four members continue a kitty, and enter a pending expense again."""
    nodes = eva, fay, hal, ida = form_group("Trip", ["Eva", "Fay", "Hal", "Ida"], "--credit-limit 40")
    old_group_id = eva.run_json("status")["group_id"]
    hal.run_text("split 40 --memo Cabin")
    wait_for_same_log(nodes)
    for node in [hal, ida]:
        node.kill_process()
    eva.run_text("split 20 Eva Fay --id carried --memo Dinner --no-wait")
    wait_until(lambda: eva.run_json("status")["needed_voter_count"] > 0)
    eva.run_text("continue")
    fay.run_text(f"join {eva.run_text('invite')} --name Fay")
    wait_until(lambda: eva.run_json("status")["voter_count"] == 2)
    fay.run_text("split 6 Eva Fay --memo Coffee")
    wait_for_same_log([eva, fay])
    eva.run_text("statement --output kitties/Trip-new.json")
    eva.run_text(f"statement --group {old_group_id} --timeout 0 --output kitties/Trip-old.json")
    for node in [eva, fay]:
        node.kill_process()


def write_stall() -> None:
    """A till and a standby sell, take a block list, fail over and are paid twice. The ticket of Eli is blocked."""
    issuer = run_text("issuer create-key issuer.key")
    Path("issuer.txt").write_text(issuer)
    Path("orders.csv").write_text("amount,order\n50,A1\n30,A2\n25,A3\n")
    Path("names.csv").write_text("name,iban\nTacos,DE02 1203\n")
    totals = "--expected-count 3 --expected-total 105"
    run_text(f"issuer ticket --csv orders.csv {totals} --output tickets.csv --key issuer.key")
    run_text("issuer vendor --csv names.csv --output vendors.csv --key issuer.key")
    run_text("issuer batch 3x20 --cashier Uma --key issuer.key --output batch.csv --journal gate.csv")
    gate_ticket = run_text("gate sell 20 --id first --batch batch.csv --journal gate.csv")
    tickets, radio_address = read_column("tickets.csv", "ticket"), start_radio()
    vic, sam, cat, dan, eli, pia = (Node(name, radio_address) for name in ["Vic", "Sam", "Cat", "Dan", "Eli", "Pia"])
    for customer, ticket in zip([cat, dan, eli, pia], [*tickets, gate_ticket], strict=True):
        customer.run_text(f"ticket add {ticket}")
    group_id = vic.run_json(f"stall open {read_column('vendors.csv', 'vendor')[0]}")["group_id"]
    sam.run_text(f"join {vic.run_text('invite')} --name Sam")
    code = vic.run_text("invite --stall")
    Path("code.txt").write_text(code)
    position = cat.run_json(f"buy {code} 12 --id tacos")["position"]
    vic.run_text(f"refund {position} 2")
    cat.run_text("wake")
    dan.run_text(f"buy {vic.run_text('stall price 4')} 4 --id priced")
    pia.run_text(f"buy {vic.run_text('invite --stall --with-ledger')} 3 --id with-ledger")
    account = f"--group {group_id} --account {dan.run_json('status')['key']}"
    top_up = run_text(f"issuer top-up 5 {account} --key issuer.key")
    Path("top-ups.csv").write_text(f"top_up\n{top_up}\n")
    dan.run_text(f"top-up {top_up}")
    Path("stolen.csv").write_text(f"ticket_key\n{read_column('tickets.csv', 'ticket_key')[2]}\n")
    run_text("issuer block-list --key issuer.key --output blocks.bin --add stolen.csv")
    collector = run_text("issuer collector --key issuer.key")
    collect_line = f"collect {collector} --output statements --idle-timeout 3 --transport radio:{radio_address}"
    payout_line = f"payout statements --issuer {issuer} --vendors vendors.csv --journal payouts"
    wait_for_same_log([vic, sam, pia])
    run_text(f"{collect_line} --blocks blocks.bin")
    run_text(f"{payout_line} --new-journal --commission 10")

    vic.kill_process()
    assert cat.run_json(f"buy {code} 6")["failover_group_id"]
    run_text(collect_line)
    run_text(payout_line)
    for node in [sam, cat, dan, eli, pia]:
        node.kill_process()


def write_fixture() -> None:
    Path("kitties").mkdir()
    write_kitty()
    write_continuation()
    write_stall()
    findings = {
        str(path): json.loads(run_text(f"verify {path} --json"))["group_ids"]
        for directory in ["kitties", "statements"]
        for path in Path(directory).glob("*.json")
    }
    Path("files.json").write_text(json.dumps(findings))


if __name__ == "__main__":
    write_archive(write_fixture)
