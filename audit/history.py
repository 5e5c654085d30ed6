"""The record of a run: one JSON object per call, streamed entry or fault."""

import json
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]


@dataclass
class Record:
    """One observation. Times are seconds since the run started."""

    operation: str
    node: int | None
    """Index of the node, or None for a fault of the whole group."""
    start: float
    end: float
    request: Json
    response: Json
    """The body of the answer. A call that got none has the error code `no_response`."""

    @property
    def error_code(self) -> str | None:
        return str(self.response["error"]["code"]) if "error" in self.response else None


class History:
    """Indexes records by their operation."""

    def __init__(self, records: Iterable[Record]) -> None:
        self._records_by_operation: dict[str, list[Record]] = defaultdict(list)
        for record in records:
            self._records_by_operation[record.operation].append(record)

    def get_records(self, *operations: str) -> list[Record]:
        records = (record for operation in operations for record in self._records_by_operation[operation])
        return sorted(records, key=lambda record: record.end)

    def get_answers(self, *operations: str) -> list[Record]:
        return [record for record in self.get_records(*operations) if not record.error_code]

    def group_calls_by_id(self, *operations: str) -> dict[str, list[Record]]:
        calls_by_id: dict[str, list[Record]] = defaultdict(list)
        for call in self.get_records(*operations):
            calls_by_id[call.request["id"]].append(call)
        return calls_by_id


class Recorder:
    """Appends records to a file from any thread."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("x", buffering=1)
        self._lock = threading.Lock()
        self._origin = time.monotonic()

    def get_time(self) -> float:
        return time.monotonic() - self._origin

    def append_record(self, operation: str, node: int | None, start: float, request: Json, response: Json) -> None:
        with self._lock:
            record = Record(operation, node, start, self.get_time(), request, response)
            self._file.write(json.dumps(vars(record)) + "\n")


def read_history(path: Path) -> list[Record]:
    """Returns the records in the order of their end times."""
    with path.open() as file:
        return [Record(**json.loads(line)) for line in file]
