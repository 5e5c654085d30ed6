# Bug 870: a renewal certified an empty roster

- **Found by** the device simulation.
- **Symptom.** All three members had left, and two had lost their stores. After the renewal every engine panicked on a division by the number of voters.
- **Cause.** A pending checkpoint removed the intact voter, and the lost ones got no new ids. Only ordinary blocks dissolved a group without voters.
- **Fix.** A renewal dissolves it too.
- **Test.** `renewal_that_leaves_no_voter_dissolves_the_group`.
