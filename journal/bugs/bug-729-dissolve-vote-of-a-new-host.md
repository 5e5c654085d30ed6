# Bug 729: a pending dissolve vote ends the group if its member becomes a host first (open)

- **Found by** the core tester, a model, from reading the code. An engine test confirms it; it was not run on real processes.
- **Symptom.** One of four members votes to dissolve while out of range, and the host appoints it. On its return the group dissolves.
- **Cause.** A vote and a host's order are one operation, `Dissolve`, which the ledger judges by the sender's role at execution.
- **Why it is open.** The entry is signed before the appointment and may have left the device, so the member cannot withdraw it. The
  appointing host has not seen it. A fix needs a separate operation for the vote, which nodes of 0.4.0 could not decode.
- **Test.** `pending_dissolve_vote_stays_a_vote_if_its_member_becomes_a_host`, which is expected to fail.
