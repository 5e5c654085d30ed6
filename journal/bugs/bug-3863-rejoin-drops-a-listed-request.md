# Bug 3863 (open): `debts` stops listing a withdrawn request after a rejoin

- **Found by** the device simulation, on seed 550008761. It also fails at `b540109c`.
- **Symptom.** A member leaves a kitty, and its pending request is withdrawn as `not_member`. It joins again, and a `Void` gives the request its result. `debts` then no longer lists it among the omitted entries.
  The request never counted, and its submission reads `rejected`.
- **Cause.** Untraced beyond that sequence.
- **Tried.** No fix: it was found after the last change of the engine.
- **Test.** `debts_list_a_withdrawn_request_after_its_author_has_joined_again` in `tests/seeds.rs` of the device simulation runs the seed, and is expected to fail.
