"""The checks that apply only to a stall."""

from collections import Counter
from collections.abc import Iterator

from .checker import Check
from .history import Json
from .model import FINAL_STATES, Model, get_keys


def get_applied_transfers(model: Model) -> list[Json]:
    return [entry for entry in model.log if (entry["kind"], entry["result"]) == ("transfer", "applied")]


def check_second_attempts(model: Model) -> Iterator[str]:
    """A purchase that is still pending after the next was acknowledged is not paid together with that one."""
    intact_ids = {submission.id for submission in model.submissions if not submission.loss_count}
    paid_ids = intact_ids & {entry["reference"] for entry in get_applied_transfers(model)}
    acknowledged_at = {answer.response["id"]: answer.end for answer in reversed(model.get_answers("submit"))}
    for record in model.get_answers("overlap"):
        if acknowledged_at.get(record.request["next_id"], record.end) > record.start:
            continue
        ids = {record.response["id"], record.request["next_id"]}
        if record.response["state"] == "pending" and ids <= paid_ids:
            yield f"{ids} were pending together at {record.end:.2f} s, and both were paid"


def check_refunds(model: Model) -> Iterator[str]:
    """Refunds go to the payer, sum to at most the sale, and have the reported result."""
    totals: Counter[int] = Counter()
    for refund in (entry for entry in get_applied_transfers(model) if entry["refunded_position"] is not None):
        sale = model.log[refund["refunded_position"]]
        totals[sale["position"]] += refund["amount"]
        is_payer = get_keys(refund)[1] == get_keys(sale)[0]
        if totals[sale["position"]] > sale["amount"] or sale["result"] != "applied" or not is_payer:
            yield f"the refund at position {refund['position']} is not covered by the sale {sale}"
    for answer in (record.response for record in model.get_answers("refund")):
        if answer["state"] in FINAL_STATES:
            entry = model.log[answer["position"]]
            reference = "" if entry["kind"] == "void" else answer["id"]
            if (entry["reference"], entry["result"]) != (reference, answer["state"]):
                yield f"a refund was reported as {answer}, but the log has {entry}"


def compute_spent_totals(model: Model) -> list[dict[str, int]]:
    """Returns each ticket's purchases less its refunds, by log length."""
    ticket_by_key = {model.keys[record.node]: record.response["key"] for record in model.get_answers("add_ticket")}
    totals = [dict.fromkeys(ticket_by_key.values(), 0)]
    for entry in model.log:
        totals.append(dict(totals[-1]))
        for key, sign in zip(get_keys(entry), (1, -1), strict=True):
            if (entry["kind"], entry["result"]) == ("transfer", "applied") and key in ticket_by_key:
                totals[-1][ticket_by_key[key]] += sign * entry["amount"]
    return totals


def check_settlements(model: Model) -> Iterator[str]:
    """A settlement pays for a prefix with every purchase that a customer saw as final, and devices show the rest."""
    totals = compute_spent_totals(model)
    for record in model.get_records("settle", "settle_without_staff"):
        outcome = (
            record.response["exit_status"],
            record.response.get("withheld_groups"),
            len(record.response.get("stale_sources", [])),
            len(record.response.get("missing_vendors", [])),
            record.response.get("refused_files"),
        )
        if outcome != ((0, [], 0, 0, []) if record.operation == "settle" else (3, [], 1, 1, [])):
            yield f"{record.operation} failed with {record.response}"
            continue
        min_length = len(model.log)
        if record.operation == "settle_without_staff":
            save_time = model.get_records("save")[0].start
            min_length = 1 + max(r.response["position"] or 0 for r in model.get_answers("submit") if r.end < save_time)
        (result,) = record.response["currencies"]
        drawn = {row["key"]: row["amounts"]["value"] - row["amounts"]["leftover"] for row in result["tickets"]}
        payouts = [(row["is_vendor"], row["amount"]) for row in result["payouts"]]
        if drawn not in totals[min_length:] or payouts != [(True, sum(drawn.values()))]:
            yield f"{record.operation} gave {payouts=} and {drawn=}, which fit no prefix from length {min_length}"
    for record in model.get_answers("tickets"):
        for ticket in record.response["items"]:
            if ticket["remaining"] != (expected := ticket["value"] - totals[-1][ticket["key"]]):
                yield f"node {record.node} ends with {ticket['remaining']} on its ticket, expected {expected}"


STALL_CHECKS: list[Check] = [check_second_attempts, check_refunds, check_settlements]
