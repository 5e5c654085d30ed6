"""Counts what a run exercised, so that a vacuous pass is visible."""

from collections import Counter

from .history import Json
from .model import Model


def summarize_run(model: Model) -> Json:
    submits = model.get_records("submit")
    references = Counter(entry["reference"] for entry in model.log if entry["reference"])
    recoveries = [(round(r.end - r.start, 1), r.request["name"]) for r in model.get_records("recovery")]
    operations = ("fault", "stop", "submit", "status", "balance", "stream", "verify")
    return {
        "records": {operation: len(model.get_records(operation)) for operation in operations},
        "ids": len(model.submissions),
        "answers": Counter(call.error_code or call.response["state"] for call in submits),
        "entries": Counter(entry["kind"] for entry in model.log),
        "ids_executed_twice": sum(count > 1 for count in references.values()),
        "slowest_recovery_seconds": max(recoveries, default=None),
    }
