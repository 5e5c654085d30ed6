# Bug 729: a pending dissolve vote ends the group if its member becomes a host first

- **Found by** the core tester, a model, from reading the code. An engine test confirms it; it was not run on real processes.
- **Symptom.** One of four members votes to dissolve while out of range, and the host appoints it. On its return the group dissolves.
- **Cause.** A vote and a host's order are one operation, `Dissolve`, which the ledger judges by the sender's role at execution.
- **Fix.** Version 5 has the operation `VoteToDissolve`. The node chooses it by the role that it knows when the request arrives, not when it signs.
- **Cost.** A new host whose node has not yet learned of the appointment only votes, and must repeat the command.
- **Tests.** `pending_dissolve_vote_stays_a_vote_if_its_member_becomes_a_host`, `vote_of_a_sleeper_stays_a_vote_if_it_is_a_host_when_it_signs`.
