"""Shows that every check of a kitty can fail."""

from collections.abc import Callable, Iterator

from . import kitty_checker
from .kitty_checker import KittyModel


def count_entry_without_result(model: KittyModel) -> None:
    for call in model.calls_by_id["c0-0"]:
        call.response["state"] = "pending"


def change_revived_debt(model: KittyModel) -> None:
    model.get_answers("debts")[-1].response["positions"][0]["net"] += 1


def omit_settling_payment(model: KittyModel) -> None:
    model.get_answers("debts")[0].response["payments"].pop()


def confirm_without_quorum(model: KittyModel) -> None:
    model.calls_by_id["p0-0"][0].response["state"] = "applied"


def show_debts_as_final(model: KittyModel) -> None:
    records = (record for record in model.get_answers("debts") if record.request["stage"] == "without_quorum")
    next(records).response["is_provisional"] = False


def move_result(model: KittyModel) -> None:
    model.calls_by_id["p0-0"][0].response |= {"state": "applied", "position": -1}


KITTY_MUTATIONS: list[tuple[Callable[[KittyModel], None], Callable[[KittyModel], Iterator[str]]]] = [
    (count_entry_without_result, kitty_checker.check_debts),
    (change_revived_debt, kitty_checker.check_debts),
    (omit_settling_payment, kitty_checker.check_settling_payments),
    (confirm_without_quorum, kitty_checker.check_provisional_entries),
    (show_debts_as_final, kitty_checker.check_provisional_entries),
    (move_result, kitty_checker.check_entry_results),
]
