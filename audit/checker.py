"""One check per promise. Each yields a message per violation."""

from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from statistics import median_low
from typing import TypeVar

from .history import History, Json, Record
from .model import FINAL_STATES, Model, Submission, get_keys, get_payment

Check = Callable[[Model], Iterator[str]]
ModelType = TypeVar("ModelType", bound=History)

EXIT_STATUS_BY_STATE = {"applied": 0, "rejected": 3, "failed": 3, "pending": 4, None: 1}
PERMANENT_REFUSAL_CODES = {"not_member", "dissolved", "unknown_account"}
REFUSAL_CODES = PERMANENT_REFUSAL_CODES | {"submission_id_conflict", "halted", "overloaded"}
"""Errors that tell the client that the request has no effect."""


def is_in_log(model: Model, entry: Json) -> bool:
    if entry.get("refunded_amount") and not model.customers:
        return False
    position, local_fields = entry["position"], {"submission_id": None, "refunded_amount": None, "late_sale": None}
    # A build of format version 2 reports no `order_number`.
    entry = {"order_number": None} | entry | local_fields
    return position < len(model.log) and bool(entry == model.log[position] | local_fields)


def check_results(model: Model) -> Iterator[str]:
    """P1: a reported result is in the final log at the reported position, and belongs to one id only."""
    id_by_position: dict[int, str] = {}
    for submission in model.submissions:
        for call in submission.get_calls(*FINAL_STATES):
            answer, position = call.response, call.response["position"]
            transfer = get_payment(call.request.get("body") or answer["request"])
            keys = (model.keys[call.node], transfer["payee"])
            expected = (keys, transfer["amount"], transfer["reference"], answer["state"], answer["reason"])
            entries = model.log[position : position + 1]
            if [entry["kind"] for entry in entries] == ["void"]:
                expected = ((keys[0], ""), None, "", answer["state"], answer["reason"])
            if [(get_keys(e), e["amount"], e["reference"], e["result"], e["reason"]) for e in entries] != [expected]:
                yield f"{submission.id} was reported as {answer}, but the log has {entries}"
            if id_by_position.setdefault(position, submission.id) != submission.id:
                yield f"{submission.id} and {id_by_position[position]} were both reported at position {position}"


def is_result_lost(submission: Submission, call: Record, disk_losses: list[Record]) -> bool:
    """Returns whether the node last restored a backup that may lack the result, and has not reported it since."""
    times = [earlier.end for earlier in submission.get_calls(*FINAL_STATES) if earlier.end < call.start]
    return bool(times) and any(
        loss.node == call.node and loss.start < times[0] and times[-1] < loss.end < call.end for loss in disk_losses
    )


def check_durability(model: Model) -> Iterator[str]:
    """P1, P6: on an intact disk an acknowledged submission gets a result or is withdrawn, and keeps a result."""
    disk_losses = model.get_records("disk_loss")
    for submission in (submission for submission in model.submissions if not submission.loss_count):
        previous = None
        for call in submission.calls:
            outcome = (call.response.get("state"), call.response.get("position"))
            if outcome[0] == "pending" and call.operation == "submit" and is_result_lost(submission, call, disk_losses):
                continue
            is_open = outcome[0] in (None, "pending") and not call.response.get("is_withdrawn")
            if previous and call.operation == "outcome" and is_open:
                yield f"{submission.id} was acknowledged, and ended as {call.response}"
            elif previous and previous[0] != "pending" and outcome[0] and outcome != previous:
                yield f"{submission.id} changed from {previous} to {outcome} at {call.end:.2f} s"
            previous = outcome if outcome[0] else previous


def check_idempotency(model: Model) -> Iterator[str]:
    """Each transfer was requested, and an id pays at most once, or never if it was refused, withdrawn or failed."""
    permitted: Counter[tuple[str, str, int, str]] = Counter()
    for submission in model.submissions:
        submits = [call for call in submission.calls if call.operation == "submit"]
        requested = Counter(
            (model.keys[call.node], transfer["payee"], transfer["amount"], transfer["reference"])
            for call in submits
            if call.error_code not in REFUSAL_CODES and (transfer := get_payment(call.request["body"]))
        )
        is_withdrawn = any(call.response.get("is_withdrawn") for call in submission.calls)
        if submission.loss_count or not (is_withdrawn or submission.get_calls("failed")):
            permitted.update({fields: 1 for fields in requested})
        accepted = [get_payment(call.request["body"]) for call in submits if not call.error_code]
        if not submission.loss_count and any(transfer != submission.transfer for transfer in accepted):
            yield f"{submission.id} was accepted with two different requests"
    transfers = [entry for entry in model.log if entry["kind"] == "transfer"]
    # Only the load of a stall requests refunds.
    payments = [entry for entry in transfers if entry["refunded_position"] is None or not model.customers]
    executed = Counter((*get_keys(entry), entry["amount"], entry["reference"]) for entry in payments)
    cloned_keys = {model.keys[node] for node in model.clone_times}
    for fields in (fields for fields in executed - permitted if fields[0] not in cloned_keys):
        yield f"the transfer {fields} executed {executed[fields]} times; at most {permitted[fields]} are permitted"


def check_repetitions(model: Model) -> Iterator[str]:
    """Also after a disk loss, a request with a position never gets another, never fails and is never refused."""
    for submission in model.submissions:
        first_results: dict[tuple[str, int], Record] = {}
        for call in submission.calls:
            if not (body := call.request.get("body") or call.response.get("request")):
                continue
            payment = get_payment(body)
            request, state = (payment["payee"], payment["amount"]), call.response.get("state")
            if state in FINAL_STATES:
                first_results.setdefault(request, call)
            is_definite = state in (*FINAL_STATES, "failed") or call.error_code in PERMANENT_REFUSAL_CODES
            first = first_results.get(request)
            if first and is_definite and call.response.get("position") != first.response["position"]:
                yield f"{submission.id} was reported as {first.response}, and at {call.end:.2f} s as {call.response}"


def check_agreement(model: Model) -> Iterator[str]:
    """P2: every entry that any node ever showed is in the final log, and equal lengths have equal roots."""
    for node in model.final_nodes:
        for scope in ["own"] if node in model.customers else ["all", "own"]:
            entries = model.get_entries(node, scope)
            if not all(is_in_log(model, entry) for entry in entries):
                yield f"node {node} ends with other entries in scope {scope}"
            if missing := get_positions(model, node, scope) - {entry["position"] for entry in entries}:
                yield f"node {node} ends without {len(missing)} entries of scope {scope}, from {min(missing)}"
    for record in model.get_records("stream"):
        if not is_in_log(model, record.response):
            yield f"node {record.node} streamed {record.response}, which is not in the log"
    root_by_length: dict[int, str] = {}
    for record in model.get_answers("status", "final_status"):
        head = record.response["log_head"]
        if root_by_length.setdefault(head["length"], head["root"]) != head["root"] or head["length"] > len(model.log):
            yield f"node {record.node} reported the conflicting head {head} at {record.end:.2f} s"


def get_positions(model: Model, node: int | None, scope: str) -> set[int]:
    """Returns the positions in a node's `scope`. A deposit's recipient sees only the `funded` entry that follows."""
    return {
        entry["position"]
        for entry in model.log
        if scope == "all" or model.keys[node] in get_keys(entry)[: 1 if entry["kind"] == "deposit" else 2]
    }


def check_streams(model: Model) -> Iterator[str]:
    """A resumed stream delivers each entry once and in order, and skips none."""
    streams = defaultdict(list)
    for record in model.get_records("stream"):
        streams[record.node, record.request["scope"]].append(record.response["position"])
    for (node, scope), positions in streams.items():
        expected = sorted(get_positions(model, node, scope))[: len(positions)]
        if positions != expected:
            yield f"the {scope} stream of node {node} differs at {sorted(set(positions) ^ set(expected))[:5]}"


def check_rosters(model: Model) -> Iterator[str]:
    """P3: a reported roster is the one that the log's membership entries give at the reported length."""
    for record in model.get_answers("status"):
        length, voters = record.response["log_head"]["length"], frozenset(record.response["voters"])
        if length == 0 and not record.response["is_current"]:
            continue
        if model.rosters[length : length + 1] != [voters] or record.response["quorum"] != 2 * len(voters) // 3 + 1:
            yield f"node {record.node} reported another roster for length {length} at {record.end:.2f} s"


def check_quorums(model: Model) -> Iterator[str]:
    """P1, P4: a payment that was sent and confirmed within one outage had a quorum on its side."""
    shown_times: dict[int, float] = {}
    for record in model.get_answers("stream", "submit"):
        shown_times.setdefault(record.response["position"], record.end)
    first_calls = {submission.id: submission.calls[0] for submission in model.submissions}
    outages = model.get_records("outage")
    for entry, roster in zip(model.log, model.rosters, strict=False):
        if not (call := first_calls.get(entry["reference"])) or entry["position"] not in shown_times:
            continue
        for outage in (o for o in outages if o.start < call.start and shown_times[entry["position"]] < o.end):
            keys = {model.keys[node] for side in outage.request["sides"] if call.node in side for node in side}
            if 3 * len(keys & roster) <= 2 * len(roster):
                yield f"{entry['reference']} became final with {len(keys & roster)} of {len(roster)} voters in range"


def check_accusations(model: Model) -> Iterator[str]:
    """P5, P6: only cloned keys are accused, and every member that holds a proof sees the key expelled."""
    cloned = {model.keys[node] for node in model.clone_times}
    expelled = {get_keys(entry)[0] for entry in model.log if entry["kind"] == "expel"}
    for key in expelled - cloned:
        yield f"the honest key {key} was expelled"
    for record in model.get_answers("proofs"):
        if (accused := {proof["accused"] for proof in record.response["items"]}) != expelled:
            yield f"node {record.node} holds proofs against {accused}, but the log expels {expelled}"


def check_restarts(model: Model) -> Iterator[str]:
    """P2, P6: an intact disk never reports a shorter log, and a restarted node is current only after catching up."""
    longest: dict[int | None, int] = defaultdict(int)
    stored: dict[int | None, int] = defaultdict(int)
    required: dict[int | None, tuple[int, int]] = {}
    has_lost_disk: dict[int | None, bool] = {}
    for record in model.get_answers("status", "start", "disk_loss"):
        node = record.node
        if record.operation == "disk_loss":
            has_lost_disk[node] = True
        elif record.operation == "start":
            # An answer of the killed process can be recorded after the disk loss. None of the new one precedes this.
            if has_lost_disk.pop(node, False):
                stored[node] = 0
            required[node] = (stored[node], max(longest[node], median_low(longest.values())))
        else:
            length, is_current = record.response["log_head"]["length"], record.response["is_current"]
            if length < (minimum := required[node][is_current]):
                yield f"node {node} reported length {length} < {minimum} with {is_current=} at {record.end:.2f} s"
            longest[node], stored[node] = max(longest[node], length), max(stored[node], length)


def check_freshness(model: Model) -> Iterator[str]:
    """P2, P6: a restarted node is current only with every entry that any member had shown before the restart."""
    times, lengths = [0.0], [0]
    required: dict[int | None, int] = {}
    for record in model.get_answers("start", "status", "stream", "submit"):
        node, answer = record.node, record.response
        if record.operation == "start":
            required[node] = lengths[bisect(times, record.start) - 1]
            continue
        length = answer["log_head"]["length"] if record.operation == "status" else (answer["position"] or -1) + 1
        if answer.get("is_current") and length < required[node]:
            yield f"node {node} was current with length {length} < {required[node]} at {record.end:.2f} s"
        if length > lengths[-1]:
            times.append(record.end)
            lengths.append(length)


def get_drawn_amount(model: Model, transfer: Json) -> int:
    """Returns what `transfer` drew from tickets or from a stall's takings, which the next entry records."""
    following = model.log[transfer["position"] + 1 : transfer["position"] + 2]
    return sum(entry["amount"] for entry in following if entry["kind"] in ("funded", "refund_funded"))


def check_money(model: Model) -> Iterator[str]:
    """Results, reported balances and closing statements follow from the log."""
    for entry, balances in zip(model.log, model.balances, strict=False):
        if entry["kind"] == "transfer" and entry["reason"] in (None, "insufficient_funds"):
            is_covered = balances.get(get_keys(entry)[0], 0) + get_drawn_amount(model, entry) >= entry["amount"]
            if is_covered != (entry["result"] == "applied"):
                yield f"position {entry['position']} is {entry['result']} with {is_covered=}"
    for record in model.get_answers("balance"):
        key, lengths = model.keys[record.node], range(record.request["earlier_length"], len(model.balances))
        if not any(model.balances[length].get(key, 0) == record.response["final"] for length in lengths):
            yield f"node {record.node} reported {record.response} at {record.end:.2f} s, which fits no later prefix"
    for record in model.get_answers("statement"):
        balances = {row["account"]["key"]: row["balance"] for row in record.response["balances"]}
        if balances != model.balances[-1] or not record.response["is_closed"]:
            yield f"the statement of node {record.node} is not closed with the log's balances"


def check_exit_statuses(model: History) -> Iterator[str]:
    """`huddle pay` exits with 0 only for an applied payment."""
    for record in model.get_records("submit"):
        expected = EXIT_STATUS_BY_STATE[record.response.get("state")]
        if record.response.get("exit_status", expected) != expected:
            yield f"`huddle pay` must exit with {expected}, but gave {record.response}"


def check_liveness(model: History) -> Iterator[str]:
    """The group recovers unaided, no node crashes, and every command outside the payment load succeeds."""
    for record in model.get_records("timeout"):
        yield record.response["message"]
    for record in model.get_records("stop"):
        if record.response["earlier_exit_status"] is not None:
            yield f"node {record.node} had exited by itself with {record.response}"
    commands = (
        "join",
        "deposit",
        "sleep",
        "wake",
        "leave",
        "dissolve",
        "save",
        "proofs",
        "verify",
        "retire",
        "continue",
    )
    for record in model.get_records(*commands, "page", "statement", "final_status"):
        if record.error_code or record.response.get("exit_status"):
            yield f"{record.operation} failed at node {record.node} at {record.end:.2f} s: {record.response}"


CHECKS: list[Check] = [
    check_liveness,
    check_results,
    check_durability,
    check_idempotency,
    check_repetitions,
    check_agreement,
    check_streams,
    check_rosters,
    check_quorums,
    check_accusations,
    check_restarts,
    check_freshness,
    check_money,
    check_exit_statuses,
]


def find_violations(model: ModelType, checks: list[Callable[[ModelType], Iterator[str]]]) -> dict[str, list[str]]:
    """Returns the messages of each check that failed."""
    return {check.__name__: messages for check in checks if (messages := list(check(model)))}
