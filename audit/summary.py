"""Counts what a run exercised, so that a vacuous pass is visible."""

from collections import Counter

from .history import Json
from .model import FINAL_STATES, Model


def count_recovered_ids(model: Model) -> int:
    """Counts the ids that had a final result both before and after a disk loss that erased them."""
    losses = model.get_records("disk_loss")
    return sum(
        any(
            loss.node == s.node and loss.start <= s.calls[0].start and calls[0].end < loss.end < calls[-1].start
            for loss in losses
        )
        for s in model.submissions
        if (calls := s.get_calls(*FINAL_STATES))
    )


def summarize_run(model: Model) -> Json:
    submits = model.get_records("submit")
    references = Counter((entry["reference"], entry["amount"]) for entry in model.log if entry["reference"])
    recoveries = [(round(r.end - r.start, 1), r.request["name"]) for r in model.get_records("recovery")]
    operations = ("fault", "stop", "submit", "status", "balance", "stream", "verify")
    return {
        "records": {operation: len(model.get_records(operation)) for operation in operations},
        "ids": len(model.submissions),
        "answers": Counter(call.error_code or call.response["state"] for call in submits),
        "entries": Counter(entry["kind"] for entry in model.log),
        "ids_executed_twice": sum(count > 1 for count in references.values()),
        "ids_executed_with_two_requests": len(references) - len({reference for reference, _ in references}),
        "ids_answered_again_after_disk_loss": count_recovered_ids(model),
        "passed_slots": max(
            (r.response["counters"]["consensus_slots_passed"] for r in model.get_answers("metrics")), default=0
        ),
        "slowest_recovery_seconds": max(recoveries, default=None),
    }
