"""The checks of a stall whose customers hold no ledger. The reference is the final log of each stall."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from .checker import check_exit_statuses, check_liveness
from .customers import OPEN_PURCHASE_STATES, TICKET_CAP
from .history import History, Json, Record
from .model import FINAL_STATES, get_keys

RESULT_BY_PURCHASE_STATE = {"paid": "applied", "not_paid": "rejected"}
LOCAL_FIELDS: Json = {"submission_id": None, "refunded_amount": None, "late_sale": None}


@dataclass
class Report:
    """What a customer's device said about one purchase."""

    record: Record
    id: str
    group_id: str
    result: str
    """`applied`, `rejected`, `unpaid` for a purchase that has ended without a position, or `open`."""
    position: int | None


class CustomerModel(History):
    def __init__(self, records: list[Record]) -> None:
        super().__init__(records)
        self.stall_id: str = self.get_answers("join")[0].response["group_id"]
        self.node_by_ticket = {record.response["key"]: record.node for record in self.get_answers("add_ticket")}
        self.ticket_values = {r.response["key"]: r.response["value"] for r in self.get_answers("add_ticket")}
        self.calls_by_id = self.group_calls_by_id("submit")
        self.log_copies: dict[tuple[str, int | None], list[Json]] = defaultdict(list)
        for page in self.get_answers("page"):
            self.log_copies[page.request["group_id"], page.node] += page.response["entries"]
        self.logs = {group_id: log for (group_id, _), log in reversed(self.log_copies.items())}
        transfers = [
            (group_id, entry)
            for group_id, log in self.logs.items()
            for entry in log
            if (entry["kind"], entry["result"]) == ("transfer", "applied")
        ]
        self.sales = [(group_id, entry) for group_id, entry in transfers if entry["refunded_position"] is None]
        self.refunds = [(group_id, entry) for group_id, entry in transfers if entry["refunded_position"] is not None]
        self.refunded_amounts: Counter[tuple[str, int]] = Counter()
        for group_id, refund in self.refunds:
            self.refunded_amounts[group_id, refund["refunded_position"]] += refund["amount"]
        self.reports = list(self._read_reports())

    def get_entry(self, group_id: str, position: int) -> Json:
        """Returns an empty object if the stall's log has no entry at `position`."""
        return next(iter(self.logs.get(group_id, [])[position : position + 1]), {})

    def get_move_count(self, node: int | None, start: float, end: float = float("inf")) -> int:
        return sum(move.node == node and start < move.end < end for move in self.get_records("move"))

    def compute_net_amounts(self) -> Counter[int | None]:
        """Returns each customer's purchases less its refunds. The log names only one ticket of a purchase."""
        amounts: Counter[int | None] = Counter()
        for group_id, sale in self.sales:
            net_amount = sale["amount"] - self.refunded_amounts[group_id, sale["position"]]
            amounts[self.calls_by_id[sale["reference"]][0].node] += net_amount
        return amounts

    def _read_reports(self) -> Iterator[Report]:
        for record in self.get_answers("submit", "poll", "purchases", "final_purchases"):
            for row in record.response.get("purchases", []):
                result = RESULT_BY_PURCHASE_STATE.get(row["state"]) if row["position"] is not None else None
                default = "open" if row["state"] in OPEN_PURCHASE_STATES else "unpaid"
                yield Report(record, row["id"], row["group_id"], result or default, row["position"])
            if "state" in (view := record.response.get("submission", record.response)):
                default = "unpaid" if view["state"] == "failed" or view.get("is_withdrawn") else "open"
                result = view["state"] if view["state"] in FINAL_STATES else default
                group_id = view.get("failover_group_id") or record.response.get("group_id", self.stall_id)
                yield Report(record, view["id"], group_id, result, view["position"])


def check_purchase_results(model: CustomerModel) -> Iterator[str]:
    """A result that a customer saw is in the stall's log at its position, and is that of the customer's request."""
    for report in model.reports:
        if report.position is not None:
            entry = model.get_entry(report.group_id, report.position)
            expected = [report.result, report.id, model.calls_by_id[report.id][0].request["body"]["amount"]]
            if [entry.get(field) for field in ("result", "reference", "amount")] != expected:
                yield f"{report.id} was {report.result} at {report.record.end:.2f} s, but the log has {entry}"


def check_single_payment(model: CustomerModel) -> Iterator[str]:
    """An id pays at most once in all stalls, with the requested amount, and from a ticket of its customer."""
    for purchase_id, count in Counter(sale["reference"] for _, sale in model.sales).items():
        if count > 1:
            yield f"{purchase_id} was paid {count} times"
    for _, sale in model.sales:
        requests = [(call.node, call.request["body"]["amount"]) for call in model.calls_by_id[sale["reference"]]]
        if (model.node_by_ticket.get(get_keys(sale)[0]), sale["amount"]) not in requests:
            yield f"no customer requested the sale {sale}"


def check_unpaid_purchases(model: CustomerModel) -> Iterator[str]:
    """On one device, a purchase that was refused, withdrawn or not paid is never paid."""
    paid_ids = {sale["reference"] for _, sale in model.sales}
    for report in (r for r in model.reports if r.result in ("unpaid", "rejected") and r.id in paid_ids):
        if not model.get_move_count(report.record.node, model.calls_by_id[report.id][0].start):
            yield f"{report.id} was {report.result} at {report.record.end:.2f} s, and is paid"
    for purchase_id in paid_ids:
        calls = model.calls_by_id[purchase_id]
        if all(call.error_code and call.error_code.startswith(("ticket_", "purchase_")) for call in calls):
            yield f"{purchase_id} was refused as {calls[0].error_code}, and is paid"


def check_purchase_durability(model: CustomerModel) -> Iterator[str]:
    """On one device, a result never changes, and each acknowledged or paid purchase is in the final list."""
    first_results: dict[tuple[str, int], Report] = {}
    for report in model.reports:
        key = (report.id, model.get_move_count(report.record.node, 0, report.record.end))
        first = first_results.get(key)
        is_later = first and first.record.end < report.record.start
        if first and is_later and (first.result, first.position) != (report.result, report.position):
            yield f"{report.id} changed from {first.result} to {report.result} at {report.record.end:.2f} s"
        if report.position is not None:
            first_results.setdefault(key, report)
    final_results = {r.id: r.result for r in model.reports if r.record.operation == "final_purchases"}
    paid_ids = {sale["reference"] for _, sale in model.sales}
    for purchase_id in paid_ids | {report.id for report in model.reports}:
        call, result = model.calls_by_id[purchase_id][0], final_results.get(purchase_id)
        expected = ["applied"] if purchase_id in paid_ids else ["rejected", "unpaid"]
        if result not in expected and not model.get_move_count(call.node, call.start):
            yield f"{purchase_id} ends as {result}, expected one of {expected}"


def check_replaced_attempts(model: CustomerModel) -> Iterator[str]:
    """A purchase that is still pending after a second attempt was acknowledged is not paid together with it.

    Both may be paid if the customer leaves the stall in between.
    """
    paid_ids = {sale["reference"] for _, sale in model.sales}
    for record in model.get_answers("overlap"):
        ids = {record.response["id"], record.request["next_id"]}
        start = model.calls_by_id[record.response["id"]][0].start
        abandonments = (r for r in model.get_records("abandon") if r.node == record.node)
        is_exempt = model.get_move_count(record.node, start) or any(
            start < r.end and r.start < record.end for r in abandonments
        )
        if record.response["state"] == "pending" and ids <= paid_ids and not is_exempt:
            yield f"{ids} were pending together at {record.end:.2f} s, and both were paid"


def check_customer_refunds(model: CustomerModel) -> Iterator[str]:
    """Refunds go to the payer and sum to at most the sale. Staff and customers see them as the log has them."""
    for group_id, refund in model.refunds:
        sale = model.get_entry(group_id, refund["refunded_position"])
        is_covered = model.refunded_amounts[group_id, sale["position"]] <= sale["amount"]
        if not is_covered or sale["result"] != "applied" or get_keys(refund)[1] != get_keys(sale)[0]:
            yield f"the refund at position {refund['position']} is not covered by the sale {sale}"
    for record in (r for r in model.get_answers("refund") if r.response["state"] == "applied"):
        entry = model.get_entry(record.request["group_id"], record.response["position"])
        if (entry.get("reference"), entry.get("result")) != (record.request["id"], "applied"):
            yield f"a refund was reported as {record.response}, but the log has {entry}"
    for record in model.get_answers("purchases", "final_purchases"):
        for row in record.response["purchases"]:
            expected = model.refunded_amounts[row["group_id"], row["position"]]
            is_moved = model.get_move_count(record.node, model.calls_by_id[row["id"]][0].start)
            minimum = expected if record.operation == "final_purchases" and not is_moved else 0
            if not minimum <= row["refunded_amount"] <= expected:
                yield f"{row['id']} shows refunds of {row['refunded_amount']} at {record.end:.2f} s, not {expected}"


def check_staff_agreement(model: CustomerModel) -> Iterator[str]:
    """P2: all staff devices end with one log per stall, which holds every sale that any of them listed."""
    for (group_id, node), log in model.log_copies.items():
        if [entry | LOCAL_FIELDS for entry in log] != [entry | LOCAL_FIELDS for entry in model.logs[group_id]]:
            yield f"node {node} ends with another log of {group_id}"
    for record in model.get_answers("sales"):
        for entry in record.response["entries"]:
            expected: Json = model.get_entry(record.request["group_id"], entry["position"]) | LOCAL_FIELDS
            # A refund names no ticket while its sale is in a gap of the device's log.
            if entry["refunded_position"] is not None and expected.get("counterparty") and not get_keys(entry)[1]:
                expected["counterparty"] = expected["counterparty"] | {"key": None}
            if entry | LOCAL_FIELDS != expected:
                yield f"node {record.node} listed {entry}, which is not in the log"


def check_purchase_quorums(model: CustomerModel) -> Iterator[str]:
    """P1, P4: a purchase that was sent and confirmed within one outage had a quorum of the voters on its side."""
    keys = {record.node: record.response["key"] for record in model.get_answers("join")}
    statuses = (status for record in model.get_answers("groups") for status in record.response["groups"])
    tills = {status["group_id"]: status["stall"]["till"] for status in statuses if not status["is_visit"]}
    for outage in model.get_records("outage"):
        for report in (r for r in model.reports if r.position is not None and r.record.end < outage.end):
            if outage.start < model.calls_by_id[report.id][0].start:
                voters = {tills[report.group_id]}
                for entry in model.logs[report.group_id][: report.position]:
                    if entry["kind"] in ("voter_added", "voter_removed"):
                        voters ^= {get_keys(entry)[0]}
                side = (node for side in outage.request["sides"] if report.record.node in side for node in side)
                if 3 * (count := len(voters & {keys.get(node) for node in side})) <= 2 * len(voters):
                    yield f"{report.id} became final with {count} of {len(voters)} voters in range"


def check_blocks(model: CustomerModel) -> Iterator[str]:
    """A stall sells nothing to a blocked ticket once the collector has delivered the block."""
    for block in model.get_records("block"):
        for group_id, sale in model.sales:
            is_blocked = (group_id, get_keys(sale)[0]) == (block.request["group_id"], block.request["ticket"])
            if is_blocked and model.calls_by_id[sale["reference"]][0].start > block.end:
                yield f"{sale['reference']} was paid from a ticket that was blocked at {block.end:.2f} s"


def check_ticket_limits(model: CustomerModel) -> Iterator[str]:
    """No ticket pays more than its value, or one stall more than the cap, at any position less the refunds."""
    ticket_counts = Counter(model.node_by_ticket.values())
    for group_id, log in model.logs.items():
        totals: Counter[int | None] = Counter()
        for entry in (entry for entry in log if (entry["kind"], entry["result"]) == ("transfer", "applied")):
            is_refund = entry["refunded_position"] is not None
            node = model.node_by_ticket.get(get_keys(entry)[is_refund])
            totals[node] += -entry["amount"] if is_refund else entry["amount"]
            if totals[node] > TICKET_CAP * ticket_counts[node]:
                yield f"node {node} has paid {totals[node]} at position {entry['position']} of {group_id}"
    for row in get_settled_tickets(model):
        if row["amounts"]["overdraft"] or row["proof"] or row["amounts"]["drawn"] > TICKET_CAP * len(model.logs):
            yield f"the ticket of an honest customer is settled as {row}"


def get_settled_tickets(model: CustomerModel, operation: str = "settle") -> list[Json]:
    settlements = (currency for record in model.get_answers(operation) for currency in record.response["currencies"])
    return [row for currency in settlements for row in currency["tickets"]]


def sum_drawn_amounts(model: CustomerModel, operation: str) -> Counter[int | None]:
    amounts: Counter[int | None] = Counter()
    for row in get_settled_tickets(model, operation):
        amounts[model.node_by_ticket.get(row["key"])] += row["amounts"]["drawn"]
    return amounts


def check_final_settlement(model: CustomerModel) -> Iterator[str]:
    """The vendor is owed its sales less its refunds, and the rest is on each ticket, also on its device."""
    (record,), expected = model.get_records("settle"), model.compute_net_amounts()
    if record.response["exit_status"] or not record.response["are_leftovers_final"]:
        yield f"the settlement is not complete: {record.response | {'currencies': None, 'groups': None}}"
    payouts = [row["amount"] for currency in record.response.get("currencies", []) for row in currency["payouts"]]
    if (drawn := sum_drawn_amounts(model, "settle")) != expected or payouts != [expected.total()]:
        yield f"the settlement has {payouts=} and {drawn=}, expected {expected}"
    rests = {row["key"]: row["amounts"]["leftover"] + row["amounts"]["reserved"] for row in get_settled_tickets(model)}
    for listing in model.get_answers("tickets"):
        for ticket in (t for t in listing.response["items"] if not t["is_unverified"] and not t["is_blocked"]):
            if ticket["remaining"] + ticket["unspendable"] != rests.get(ticket["key"]):
                yield f"node {listing.node} ends with {ticket}, expected a rest of {rests.get(ticket['key'])}"


def check_receipt_settlement(model: CustomerModel) -> Iterator[str]:
    """The receipts alone pay for each purchase that a device has seen as paid, and for none that is not in a log."""
    saved_at = {record.node: record.start for record in model.get_records("evidence")}
    seen_ids = {
        report.id
        for report in model.reports
        if report.result == "applied"
        and report.record.end < saved_at.get(report.record.node, 0)
        and not model.get_move_count(report.record.node, model.calls_by_id[report.id][0].start)
    }
    net_amounts = (
        sale["amount"] - model.refunded_amounts[group_id, sale["position"]]
        for group_id, sale in model.sales
        if sale["reference"] in seen_ids
    )
    minimum, maximum = sum(net_amounts), sum(sale["amount"] for _, sale in model.sales)
    for record in model.get_records("settle_receipts"):
        owed = sum(row["amount"] for currency in record.response.get("currencies", []) for row in currency["payouts"])
        if not minimum <= owed <= maximum:
            yield f"the receipts settle {owed}, expected {minimum} to {maximum}"


def check_payouts(model: CustomerModel) -> Iterator[str]:
    """The batches pay the vendor its takings and each ticket its leftover, once."""
    records = model.get_records("payout", "final_payout")
    if failed := [record.response for record in records if record.error_code] or records[-1].response["is_new"]:
        yield f"a payout failed, or equal inputs wrote a new batch: {failed}"
        return
    paid: Counter[str] = Counter()
    for line in (line for record in records if record.response["is_new"] for line in record.response["lines"]):
        paid["vendor" if line["payee"]["kind"] == "vendor" else line["payee"]["key"]] += line["pay"]
    paid["vendor"] -= sum(line["overpaid"] for line in records[-1].response["lines"])
    expected = Counter({row["key"]: row["amounts"]["leftover"] for row in get_settled_tickets(model)})
    expected["vendor"] = model.compute_net_amounts().total()
    if paid != expected:
        yield f"the batches pay {paid - expected} too much and {expected - paid} too little"


def summarize_customer_run(model: CustomerModel) -> Json:
    rows = [row for record in model.get_answers("final_purchases") for row in record.response["purchases"]]
    return {
        "records": {name: len(model.get_records(name)) for name in ("fault", "submit", "move", "block", "payout")},
        "ids": len(model.calls_by_id),
        "stalls": len(model.logs),
        "sales": len(model.sales),
        "failover_sales": sum(group_id != model.stall_id for group_id, _ in model.sales),
        "refunds": len(model.refunds),
        "overlaps": sum(record.response["state"] == "pending" for record in model.get_answers("overlap")),
        "outcomes": Counter(f"{row['state']}:{row['reason']}" for row in rows),
        "refusals": Counter(call.error_code for call in model.get_records("submit") if call.error_code),
    }


CUSTOMER_CHECKS: list[Callable[[CustomerModel], Iterator[str]]] = [
    check_liveness,
    check_exit_statuses,
    check_purchase_results,
    check_single_payment,
    check_unpaid_purchases,
    check_purchase_durability,
    check_replaced_attempts,
    check_customer_refunds,
    check_staff_agreement,
    check_purchase_quorums,
    check_blocks,
    check_ticket_limits,
    check_final_settlement,
    check_receipt_settlement,
    check_payouts,
]
