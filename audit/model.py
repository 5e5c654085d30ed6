"""Indexes a history, and replays the founder's final log independently of the product."""

from collections import defaultdict
from dataclasses import dataclass

from .history import History, Json, Record

FINAL_STATES = ("applied", "rejected")


@dataclass
class Submission:
    """All calls that concern one id, in the order of their end times."""

    id: str
    node: int | None
    calls: list[Record]
    loss_count: int
    """Number of disk losses that may have erased it, after which the id may be accepted with another request."""

    @property
    def transfer(self) -> Json:
        return get_payment(self.calls[0].request["body"])

    def get_calls(self, *states: str) -> list[Record]:
        return [call for call in self.calls if call.response.get("state") in states]


class Model(History):
    def __init__(self, records: list[Record]) -> None:
        self.keys = {r.node: r.response["key"] for r in records if r.operation == "join" and "key" in r.response}
        self.clone_times = {record.node: record.start for record in records if record.operation == "clone"}
        # A cloned node is dishonest from then on, so nothing is promised about its answers.
        super().__init__(record for record in records if record.end <= self.clone_times.get(record.node, record.end))
        self.final_nodes = [record.node for record in self.get_records("final_status")]
        self.customers = {record.node for record in self.get_records("add_ticket")}
        self.log = self.get_entries(0, "all")
        self.submissions = self._group_submissions()
        self.balances: list[dict[str, int]] = [{}]
        """The balance of each key, by log length."""
        self.rosters: list[frozenset[str]] = [frozenset([self.keys[0]])]
        """The voters' keys, by log length."""
        for entry in self.log:
            self._replay_entry(entry)

    def get_entries(self, node: int | None, scope: str) -> list[Json]:
        pages = [page for page in self.get_answers("page") if (page.node, page.request["scope"]) == (node, scope)]
        return [entry for page in pages for entry in page.response["entries"]]

    def _group_submissions(self) -> list[Submission]:
        disk_losses = self.get_records("disk_loss")
        return [
            Submission(submission_id, calls[0].node, calls, count_losses(calls, disk_losses))
            for submission_id, calls in self.group_calls_by_id("submit", "outcome").items()
        ]

    def _replay_entry(self, entry: Json) -> None:
        balances, roster = defaultdict(int, self.balances[-1]), self.rosters[-1]
        account, counterparty = get_keys(entry)
        if entry["kind"] in ("transfer", "refund_funded") and entry["result"] == "applied":
            balances[account] -= entry["amount"]
            balances[counterparty] += entry["amount"]
        elif entry["kind"] == "funded":
            balances[account] += entry["amount"]
        elif entry["kind"] == "returned":
            balances[account] -= entry["amount"]
        elif entry["kind"] == "voter_added":
            roster |= {account}
        elif entry["kind"] == "voter_removed":
            roster -= {account}
        self.balances.append(dict(balances))
        self.rosters.append(roster)


def get_payment(body: Json) -> Json:
    """Returns the fields of a transfer or a purchase."""
    return dict(body.get("transfer") or body["purchase"])


def get_keys(entry: Json) -> tuple[str, str]:
    """Returns the keys of the entry's account and counterparty, each empty if absent."""
    return (entry["account"] or {}).get("key", ""), (entry["counterparty"] or {}).get("key", "")


def count_losses(calls: list[Record], disk_losses: list[Record]) -> int:
    """A disk loss erases what its node first stored between its start, the time of the backup, and its end."""
    loss_count, node = 0, calls[0].node
    for loss in (loss for loss in disk_losses if loss.node == node):
        is_in_backup = any("state" in call.response and call.end < loss.start for call in calls)
        if not is_in_backup and any(call.start < loss.end for call in calls):
            loss_count += 1
            calls = [call for call in calls if call.end > loss.end]
    return loss_count
