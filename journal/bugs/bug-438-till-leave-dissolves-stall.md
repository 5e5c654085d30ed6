# Bug 438: a till's leave dissolved a stall with other staff

- **Found by** the core tester, a model.
- **Cause.** Fewer than four staff do not ask for a vote, so the last voter left with nobody queued.
- **Fix.** In version 4 that voter stays for up to 60 s. The staff see its closed account and ask, and one of them takes over. In an older
  stall the till refuses the leave, and names the steps that replace the stall.
- **Rejected.** A `Suspend` as the signal would move the vote whenever the till sleeps. With no timeout, a till whose staff are all lost
  could neither leave nor dissolve.
- **Tests.** `stall.rs` in huddle-engine, and `stalls.rs` in huddle-ledger.
