"""Shows that every check of a stall without customer ledgers can fail."""

from collections.abc import Callable, Iterator

from . import checker, customer_checker, mutations
from .customer_checker import CustomerModel, Report
from .customers import SPARE_TICKET_COUNT, TICKET_CAP
from .history import Json


def find_paid_reports(model: CustomerModel) -> list[Report]:
    """Returns the polls that show a purchase as paid on a device that has not changed since."""
    polls = (report for report in model.reports if (report.record.operation, report.result) == ("poll", "applied"))
    return [r for r in polls if not model.get_move_count(r.record.node, model.calls_by_id[r.id][0].start)]


def find_sale(model: CustomerModel) -> Json:
    report = find_paid_reports(model)[0]
    return model.get_entry(report.group_id, report.position or 0)


def reverse_sale(model: CustomerModel) -> None:
    find_sale(model)["result"] = "rejected"


def pay_id_twice(model: CustomerModel) -> None:
    model.sales[-1][1]["reference"] = model.sales[0][1]["reference"]


def charge_other_amount(model: CustomerModel) -> None:
    find_sale(model)["amount"] += 1


def withdraw_paid_purchase(model: CustomerModel) -> None:
    find_paid_reports(model)[0].record.response |= {"state": "pending", "is_withdrawn": True, "position": None}


def forget_purchase(model: CustomerModel) -> None:
    purchase_id = find_paid_reports(model)[0].id
    for page in model.get_answers("final_purchases"):
        page.response["purchases"] = [row for row in page.response["purchases"] if row["id"] != purchase_id]


def pay_both_attempts(model: CustomerModel) -> None:
    first, *_, last = find_paid_reports(model)
    overlap = model.get_answers("overlap")[-1]
    overlap.node, overlap.request["next_id"] = first.record.node, last.id
    overlap.start = overlap.end = model.calls_by_id[first.id][0].start
    overlap.response = {"id": first.id, "state": "pending"}


def double_refund(model: CustomerModel) -> None:
    model.refunds[0][1]["amount"] *= 2


def change_listed_sale(model: CustomerModel) -> None:
    model.get_answers("sales")[-1].response["entries"] = [find_sale(model) | {"amount": -1}]


def confirm_without_quorum(model: CustomerModel) -> None:
    report, outage = find_paid_reports(model)[0], model.get_records("outage")[0]
    outage.start, outage.end, outage.request = 0, report.record.end + 1, {"sides": [[report.record.node]]}


def sell_to_blocked_ticket(model: CustomerModel) -> None:
    block, (group_id, sale) = model.get_records("block")[0], model.sales[0]
    block.end, block.request = 0, {"group_id": group_id, "ticket": sale["account"]["key"]}


def exceed_ticket_cap(model: CustomerModel) -> None:
    find_sale(model)["amount"] = TICKET_CAP * SPARE_TICKET_COUNT


def underpay_vendor(model: CustomerModel) -> None:
    model.get_answers("settle")[0].response["currencies"][0]["payouts"][0]["amount"] -= 1


def lose_ticket_value(model: CustomerModel) -> None:
    for listing in model.get_answers("tickets"):
        listing.response["items"][-1]["remaining"] -= 1


def ignore_receipts(model: CustomerModel) -> None:
    model.get_answers("settle_receipts")[0].response["currencies"] = []


def repeat_batch(model: CustomerModel) -> None:
    model.get_answers("payout")[0].response["lines"] *= 2


def fail_join(model: CustomerModel) -> None:
    model.get_answers("join")[0].response["exit_status"] = 1


CUSTOMER_MUTATIONS: list[tuple[Callable[[CustomerModel], None], Callable[[CustomerModel], Iterator[str]]]] = [
    (reverse_sale, customer_checker.check_purchase_results),
    (pay_id_twice, customer_checker.check_single_payment),
    (charge_other_amount, customer_checker.check_single_payment),
    (withdraw_paid_purchase, customer_checker.check_unpaid_purchases),
    (forget_purchase, customer_checker.check_purchase_durability),
    (pay_both_attempts, customer_checker.check_replaced_attempts),
    (double_refund, customer_checker.check_customer_refunds),
    (change_listed_sale, customer_checker.check_staff_agreement),
    (confirm_without_quorum, customer_checker.check_purchase_quorums),
    (sell_to_blocked_ticket, customer_checker.check_blocks),
    (exceed_ticket_cap, customer_checker.check_ticket_limits),
    (underpay_vendor, customer_checker.check_final_settlement),
    (lose_ticket_value, customer_checker.check_final_settlement),
    (ignore_receipts, customer_checker.check_receipt_settlement),
    (repeat_batch, customer_checker.check_payouts),
    (mutations.report_pending_as_success, checker.check_exit_statuses),
    (fail_join, checker.check_liveness),
]
