"""The checks of a kitty. The reference is computed from the clients' requests and their results."""

from collections import Counter
from collections.abc import Callable, Iterator

from .checker import check_exit_statuses, check_liveness
from .history import History, Json, Record
from .model import FINAL_STATES

STAGES = {"final", "without_quorum", "restarted", "continued", "revived", "statements"}


class KittyModel(History):
    def __init__(self, records: list[Record]) -> None:
        super().__init__(records)
        self.keys = {record.node: record.response["key"] for record in self.get_answers("join")}
        self.calls_by_id = self.group_calls_by_id("submit")
        self.applied = {c.request["id"]: c for c in self.get_answers("submit") if c.response["state"] == "applied"}
        """One answer for each id that was reported as applied."""

    def compute_positions(self, ids: set[str]) -> dict[str, int]:
        """Returns the non-zero net position of each key or guest name after the applied ones of `ids`."""
        calls = [call for entry_id, call in self.applied.items() if entry_id in ids]
        by_position = {(call.request["group_id"], call.response["position"]): call for call in calls}
        positions: Counter[str] = Counter()
        for call in calls:
            author, ((kind, fields),) = self.keys[call.node], call.request["body"].items()
            debts = [(debtor, author, amount) for debtor, amount in get_shares(call).items()]
            if kind == "transfer":
                debts = [(author, fields["payee"], fields["amount"])]
            elif kind == "cancel_request":
                expense = by_position[call.request["group_id"], fields["position"]]
                debts = [(self.keys[expense.node], author, get_shares(expense)[author])]
            for debtor, creditor, amount in debts:
                positions[debtor] -= amount
                positions[creditor] += amount
        return {party: net for party, net in positions.items() if net}


def get_shares(call: Record) -> dict[str, int]:
    """Returns each party's share, or nothing if `call` submits no expense."""
    (fields,) = call.request["body"].values()
    parties = fields.get("participants", []) + fields.get("guests", [])
    weights = {party.get("account") or party["name"]: party["weight"] for party in parties}
    return {party: fields["total"] * weight // sum(weights.values()) for party, weight in weights.items()}


def get_party(party: Json) -> str:
    return str(party["key"] or party["name"])


def check_debts(model: KittyModel) -> Iterator[str]:
    """Each entry counts exactly once: when final, without a quorum, in a continuation, and after a revival."""
    records = model.get_answers("debts")
    if missing := STAGES - {record.request["stage"] for record in records}:
        yield f"no debts were read at the stages {missing}"
    for record in records:
        ids = {entry_id for entry_id, calls in model.calls_by_id.items() if calls[0].start < record.start}
        expected = model.compute_positions(ids - set(record.request["hidden_ids"]))
        nets = {get_party(row["party"]): row["net"] for row in record.response["positions"] if row["net"]}
        if nets != expected:
            errors = [nets.get(party, 0) - expected.get(party, 0) for party in nets | expected]
            yield f"the debts of node {record.node} at stage {record.request['stage']} are off by {errors}"


def check_settling_payments(model: KittyModel) -> Iterator[str]:
    """The listed payments settle every position, and are fewer than the parties."""
    for record in model.get_answers("debts", "debts_under_load"):
        rests = Counter({get_party(row["party"]): row["net"] for row in record.response["positions"]})
        for payment in (payments := record.response["payments"]):
            rests[get_party(payment["payer"])] += payment["amount"]
            rests[get_party(payment["payee"])] -= payment["amount"]
        if any(rests.values()) or len(payments) >= max(len(rests), 1):
            yield f"the payments of node {record.node} at {record.end:.2f} s leave {list(rests.values())}"


def check_provisional_entries(model: KittyModel) -> Iterator[str]:
    """P4: without a quorum no new entry is final, and the debts are marked as provisional."""
    for outage in model.get_records("no_quorum"):
        for entry_id, calls in model.calls_by_id.items():
            is_affected = calls[0].start > outage.start and calls[0].request["group_id"] == outage.request["group_id"]
            if is_affected and any(c.end < outage.end and c.response.get("state") in FINAL_STATES for c in calls):
                yield f"{entry_id} became final without a quorum"
        for record in model.get_answers("debts"):
            if outage.start < record.start < outage.end and not record.response["is_provisional"]:
                yield f"the debts of node {record.node} at {record.end:.2f} s are not provisional"


def check_entry_results(model: KittyModel) -> Iterator[str]:
    """P1: an id has one result also after a disk loss, a position has one id, and a share is closed once."""
    for entry_id, calls in model.calls_by_id.items():
        answers = (call.response for call in calls if call.response.get("state") in (*FINAL_STATES, "failed"))
        if len(results := {(answer["state"], answer["position"]) for answer in answers}) > 1:
            yield f"{entry_id} had the results {results}"
    uses: Counter[tuple[object, ...]] = Counter()
    for call in model.applied.values():
        uses[call.request["group_id"], call.response["position"]] += 1
        for fields in (fields for fields in call.request["body"].values() if "position" in fields):
            uses["share of node", call.node, fields["position"]] += 1
    yield from (f"{count} ids were applied for {subject}" for subject, count in uses.items() if count > 1)


def summarize_kitty_run(model: KittyModel) -> Json:
    last_answers = (calls[-1] for calls in model.calls_by_id.values())
    return {
        "records": {name: len(model.get_records(name)) for name in ("fault", "submit", "debts", "debts_under_load")},
        "ids": len(model.calls_by_id),
        "applied": Counter(kind for call in model.applied.values() for kind in call.request["body"]),
        "outcomes": Counter(call.error_code or call.response["reason"] or "applied" for call in last_answers),
    }


KITTY_CHECKS: list[Callable[[KittyModel], Iterator[str]]] = [
    check_liveness,
    check_exit_statuses,
    check_debts,
    check_settling_payments,
    check_provisional_entries,
    check_entry_results,
]
