"""The model, checks and mutations that belong to each workload."""

import pickle
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, Generic

from .checker import CHECKS, ModelType
from .customer_checker import CUSTOMER_CHECKS, CustomerModel, summarize_customer_run
from .customer_mutations import CUSTOMER_MUTATIONS
from .history import Json, Record
from .kitty_checker import KITTY_CHECKS, KittyModel, summarize_kitty_run
from .kitty_mutations import KITTY_MUTATIONS
from .model import Model
from .mutations import MUTATIONS, STALL_MUTATIONS
from .stall_checker import STALL_CHECKS
from .summary import summarize_run


@dataclass
class Suite(Generic[ModelType]):
    create_model: Callable[[list[Record]], ModelType]
    summarize_run: Callable[[ModelType], Json]
    checks: list[Callable[[ModelType], Iterator[str]]]
    mutations: list[tuple[Callable[[ModelType], None], Callable[[ModelType], Iterator[str]]]]

    def count_undetected_mutations(self, records: list[Record]) -> int:
        """`records` must be of a run with the default faults."""
        serialized, original = pickle.dumps(records), self.create_model(records)
        undetected_count = 0
        for mutate, check in self.mutations:
            copy = pickle.loads(serialized)
            mutate(self.create_model(copy))
            is_detected = bool(set(check(self.create_model(copy))) - set(check(original)))
            print(f"{mutate.__name__}: {'detected' if is_detected else 'NOT DETECTED'} by {check.__name__}")
            undetected_count += not is_detected
        return undetected_count


def select_suite(records: list[Record]) -> Suite[Any]:
    """Recognizes the workload by an operation that only it records."""
    operations = {record.operation for record in records}
    if "requests" in operations:
        return Suite(KittyModel, summarize_kitty_run, KITTY_CHECKS, KITTY_MUTATIONS)
    if "final_purchases" in operations:
        return Suite(CustomerModel, summarize_customer_run, CUSTOMER_CHECKS, CUSTOMER_MUTATIONS)
    mutations = STALL_MUTATIONS if "add_ticket" in operations else MUTATIONS
    return Suite(Model, summarize_run, CHECKS + STALL_CHECKS, mutations)
