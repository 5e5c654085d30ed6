# Bug 704: on a till by takeover, commands selected the other stall

- **Found by** the operator tester, a model.
- **Symptom.** Sam took over a stall's vote, Kim reopened it, and Sam joined Kim's stall. Sam's `dissolve` then closed Kim's.
- **Cause.** The fix of [bug 294](bug-294-commands-selected-the-second-counter.md) counted only the founder as the till.
- **Fix.** A sole voter counts too, on the command line and in the wallet.
- **Test.** `successor_is_not_the_default_on_a_device_that_took_over_the_vote`. The wallet has no test of a takeover.
