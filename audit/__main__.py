"""Runs real nodes under load and faults, or reads the history of such a run, and checks each promise."""

import argparse
import json
import random
import sys
from contextlib import closing
from pathlib import Path

from .checker import find_violations
from .cluster import Cluster
from .customers import CUSTOMER_FAULT_NAMES, CustomerCluster, get_customer_fault_names, run_customer_audit
from .driver import run_audit
from .faults import FAULT_NAMES, OPTIONAL_FAULT_NAMES
from .history import read_history
from .kitty import KITTY_FAULT_NAMES, KittyCluster, run_kitty_audit
from .stall import STALL_FAULT_NAMES, StallCluster, run_stall_audit
from .suites import select_suite


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="record a history in a new directory, and check it")
    run.add_argument("--binary", type=Path, default=Path("target/debug/huddle"))
    run.add_argument("--members", type=int, default=7, choices=range(5, 49), metavar="5..48")
    run.add_argument("--staff", type=int, help="run a stall with this many staff devices; other members are customers")
    run.add_argument("--with-ledger", action="store_true", help="the stall's customers join it and hold its ledger")
    run.add_argument("--kitty", action="store_true", help="run a kitty with expenses, and continue it in a new group")
    run.add_argument("--hops", type=int, default=1, choices=range(1, 5), help="radio hops between the farthest nodes")
    run.add_argument(
        "--rate", type=float, help="upper bound of the payments per second; default: 10 or 100 by workload"
    )
    run.add_argument("--seed", type=int, default=0)
    run.add_argument(
        "--faults",
        nargs="+",
        choices=[*FAULT_NAMES, *OPTIONAL_FAULT_NAMES, *CUSTOMER_FAULT_NAMES],
        help="default: a seeded order",
    )
    run.add_argument("--radio", default="", help="options of `huddle radio`, as in --radio='--loss 0.4'")
    check = commands.add_parser("check", help="check a recorded history")
    mutate = commands.add_parser("mutate", help="falsify a recorded history, and require each check to fail")
    for command in (run, check, mutate):
        command.add_argument("directory", type=Path)
    return parser.parse_args()


def get_default_fault_names(arguments: argparse.Namespace) -> list[str]:
    if arguments.kitty:
        return KITTY_FAULT_NAMES
    if not arguments.staff:
        return FAULT_NAMES
    if arguments.with_ledger:
        return STALL_FAULT_NAMES
    return get_customer_fault_names(arguments.staff)


def record_history(arguments: argparse.Namespace) -> None:
    arguments.directory.mkdir(parents=True)
    default_names = get_default_fault_names(arguments)
    fault_names = arguments.faults or random.Random(arguments.seed).sample(default_names, len(default_names))
    radio_options = [f"--seed={arguments.seed}", *arguments.radio.split()]
    options = (arguments.binary, arguments.directory, radio_options, arguments.hops)
    default_rate = 10 if arguments.kitty or arguments.staff and not arguments.with_ledger else 100
    load = (arguments.rate or default_rate, arguments.seed, fault_names)
    if arguments.kitty:
        with closing(KittyCluster(*options)) as kitty:
            run_kitty_audit(kitty, arguments.members, *load)
    elif arguments.staff and arguments.with_ledger:
        with closing(StallCluster(*options)) as stall:
            run_stall_audit(stall, arguments.members, arguments.staff, *load)
    elif arguments.staff:
        with closing(CustomerCluster(*options)) as stall:
            run_customer_audit(stall, arguments.members, arguments.staff, *load)
    else:
        with closing(Cluster(*options)) as cluster:
            run_audit(cluster, arguments.members, *load)


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "run":
        record_history(arguments)
    records = read_history(arguments.directory / "history.jsonl")
    suite = select_suite(records)
    if arguments.command == "mutate":
        return 1 if suite.count_undetected_mutations(records) else 0
    model = suite.create_model(records)
    print(json.dumps(suite.summarize_run(model)))
    violations = find_violations(model, suite.checks)
    for name, messages in violations.items():
        print(f"{name}: {len(messages)} violations", *messages[:5], sep="\n  ")
    print("FAILED" if violations else "PASSED")
    return 1 if violations else 0


sys.exit(main())
