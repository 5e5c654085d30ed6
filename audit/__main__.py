"""Runs real nodes under load and faults, or reads the history of such a run, and checks each promise."""

import argparse
import json
import random
import sys
from contextlib import closing
from pathlib import Path

from .checker import CHECKS, find_violations
from .cluster import Cluster
from .driver import run_audit
from .faults import FAULT_NAMES, OPTIONAL_FAULT_NAMES
from .history import read_history
from .model import Model
from .mutations import count_undetected_mutations
from .stall import STALL_FAULT_NAMES, StallCluster, run_stall_audit
from .stall_checker import STALL_CHECKS
from .summary import summarize_run


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="record a history in a new directory, and check it")
    run.add_argument("--binary", type=Path, default=Path("target/debug/huddle"))
    run.add_argument("--members", type=int, default=7, choices=range(5, 49), metavar="5..48")
    run.add_argument("--staff", type=int, help="run a stall with this many staff devices; other members are customers")
    run.add_argument("--hops", type=int, default=1, choices=range(1, 5), help="radio hops between the farthest nodes")
    run.add_argument("--rate", type=float, default=100, help="upper bound of the payments per second")
    run.add_argument("--seed", type=int, default=0)
    run.add_argument(
        "--faults", nargs="+", choices=[*FAULT_NAMES, *OPTIONAL_FAULT_NAMES], help="default: a seeded order"
    )
    run.add_argument("--radio", default="", help="options of `huddle radio`, as in --radio='--loss 0.4'")
    check = commands.add_parser("check", help="check a recorded history")
    mutate = commands.add_parser("mutate", help="falsify a recorded history, and require each check to fail")
    for command in (run, check, mutate):
        command.add_argument("directory", type=Path)
    return parser.parse_args()


def record_history(arguments: argparse.Namespace) -> None:
    arguments.directory.mkdir(parents=True)
    default_names = STALL_FAULT_NAMES if arguments.staff else FAULT_NAMES
    fault_names = arguments.faults or random.Random(arguments.seed).sample(default_names, len(default_names))
    radio_options = [f"--seed={arguments.seed}", *arguments.radio.split()]
    options = (arguments.binary, arguments.directory, radio_options, arguments.hops)
    if arguments.staff:
        with closing(StallCluster(*options)) as stall:
            run_stall_audit(stall, arguments.members, arguments.staff, arguments.rate, arguments.seed, fault_names)
    else:
        with closing(Cluster(*options)) as cluster:
            run_audit(cluster, arguments.members, arguments.rate, arguments.seed, fault_names)


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "run":
        record_history(arguments)
    records = read_history(arguments.directory / "history.jsonl")
    if arguments.command == "mutate":
        return 1 if count_undetected_mutations(records) else 0
    model = Model(records)
    print(json.dumps(summarize_run(model)))
    violations = find_violations(model, CHECKS + STALL_CHECKS)
    for name, messages in violations.items():
        print(f"{name}: {len(messages)} violations", *messages[:5], sep="\n  ")
    print("FAILED" if violations else "PASSED")
    return 1 if violations else 0


sys.exit(main())
