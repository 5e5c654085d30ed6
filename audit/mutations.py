"""Shows that every check can fail: each mutation falsifies one part of a real history."""

from collections.abc import Callable

from . import checker, stall_checker
from .history import History, Json
from .model import Model, Submission


def find_payment(model: Model) -> Submission:
    """Returns a payment with a memo that was reported as applied at least twice from an intact disk."""
    intact = (submission for submission in model.submissions if not submission.loss_count)
    return next(s for s in intact if s.transfer["reference"] and len(s.get_calls("applied")) > 1)


def find_entry(model: Model) -> Json:
    return model.log[int(find_payment(model).calls[-1].response["position"])]


def reverse_result(model: Model) -> None:
    find_entry(model)["result"] = "rejected"


def forget_submission(model: Model) -> None:
    find_payment(model).calls[-1].response = {"error": {"code": "unknown_submission"}}


def execute_twice(model: Model) -> None:
    model.get_answers("page")[0].response["entries"].append(find_entry(model))


def move_repeated_result(model: Model) -> None:
    find_payment(model).calls[-1].response["position"] += 1


def change_root(model: Model) -> None:
    model.get_answers("final_status")[-1].response["log_head"]["root"] = "00"


def change_streamed_amount(model: Model) -> None:
    model.get_records("stream")[-1].response["amount"] = -1


def skip_streamed_entry(model: Model) -> None:
    model.get_records("stream")[0].operation = "deleted"


def omit_voter(model: Model) -> None:
    model.get_answers("status")[-1].response["voters"].pop()


def confirm_without_quorum(model: Model) -> None:
    """Moves a confirmation into the outage without a quorum during which its payment was sent."""
    for outage in model.get_records("outage"):
        for submission in model.submissions:
            side: list[int] = next((side for side in outage.request["sides"] if submission.node in side), [])
            is_during_outage = outage.start < submission.calls[0].start < outage.end
            is_blocked = is_during_outage and 2 * len(side) <= len(model.final_nodes)
            if is_blocked and submission.transfer["reference"] and (calls := submission.get_calls("applied")):
                submission.calls[0].response = calls[0].response
                submission.calls[0].end = submission.calls[0].start
                return


def expel_honest_member(model: Model) -> None:
    next(entry for entry in model.log if entry["kind"] == "deposit")["kind"] = "expel"


def report_stale_log_as_current(model: Model) -> None:
    restart = next(record for record in model.get_records("stop") if record.node in model.final_nodes)
    status = next(r for r in model.get_answers("status") if r.node == restart.node and r.start > restart.end)
    status.response["is_current"] = True
    status.response["log_head"]["length"] = 1


def omit_last_entry_after_restart(model: Model) -> None:
    restart = next(record for record in model.get_records("stop") if record.node in model.final_nodes)
    statuses = model.get_answers("status")
    status = next(r for r in statuses if r.node == restart.node and r.start > restart.end and r.response["is_current"])
    earlier_lengths = (r.response["log_head"]["length"] for r in statuses if r.end < restart.end)
    status.response["log_head"]["length"] = max(earlier_lengths) - 1


def mint_money(model: Model) -> None:
    model.get_answers("statement")[-1].response["balances"][0]["balance"] += 1


def report_pending_as_success(model: History) -> None:
    next(r for r in model.get_answers("submit") if r.response.get("exit_status") == 4).response["exit_status"] = 0


def fail_verification(model: Model) -> None:
    model.get_records("verify")[0].response["exit_status"] = 1


MUTATIONS: list[tuple[Callable[[Model], None], checker.Check]] = [
    (reverse_result, checker.check_results),
    (forget_submission, checker.check_durability),
    (execute_twice, checker.check_idempotency),
    (move_repeated_result, checker.check_repetitions),
    (change_root, checker.check_agreement),
    (change_streamed_amount, checker.check_agreement),
    (skip_streamed_entry, checker.check_streams),
    (omit_voter, checker.check_rosters),
    (confirm_without_quorum, checker.check_quorums),
    (expel_honest_member, checker.check_accusations),
    (report_stale_log_as_current, checker.check_restarts),
    (omit_last_entry_after_restart, checker.check_freshness),
    (mint_money, checker.check_money),
    (report_pending_as_success, checker.check_exit_statuses),
    (fail_verification, checker.check_liveness),
]


def double_refund(model: Model) -> None:
    refund = next(entry for entry in stall_checker.get_applied_transfers(model) if entry["refunded_position"])
    refund["amount"] *= 2


def pay_both_attempts(model: Model) -> None:
    first, second = [submission for submission in model.submissions if submission.get_calls("applied")][:2]
    overlap = model.get_answers("overlap")[-1]
    overlap.request["next_id"], overlap.response = second.id, {"id": first.id, "state": "pending"}


def underpay_vendor(model: Model) -> None:
    model.get_answers("settle_without_staff")[0].response["currencies"][0]["payouts"][0]["amount"] -= 1


STALL_MUTATIONS: list[tuple[Callable[[Model], None], checker.Check]] = [
    (double_refund, stall_checker.check_refunds),
    (pay_both_attempts, stall_checker.check_second_attempts),
    (underpay_vendor, stall_checker.check_settlements),
]
