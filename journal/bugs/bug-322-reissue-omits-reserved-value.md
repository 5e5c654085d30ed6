# Bug 322: `issuer reissue` omitted a contested refund without saying so

- **Found by** a developer, a model, who read the code.
- **Symptom.** A stall's two histories disagreed on a refund of 30.00 to a ticket of 50.00. `reissue` issued 20.00 as all that was left, and said that the lost
  device could spend at most 20.00, although it may hold the refund too. A ticket of 30.00 had "no value left".
- **Cause.** `compute_remainder` returned `leftover` and dropped `reserved`.
- **Fix.** It returns both. The command states the reserved amount and its cause, also in JSON and in the refusal, and adds it to what the lost device can spend.
  Reissuing it would give away value that may be the vendor's, and refusing would withhold the part that is certain.
- **Tests.** `reissue_reports_the_contested_refund_that_it_omits`; the seeded tally in `tests/evidence/tally.rs` now checks `reserved` too.
