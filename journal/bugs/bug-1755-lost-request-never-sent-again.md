# Bug 1755: a lost request was never sent again at 30% loss

- **Found by** the campaign, in the stall of seed 11 with three members.
- **Symptom.** Two tills name a request as unknown. The customer polls for 68 s and stops, and the purchase stays pending until its next scan.
- **Cause.** It sends a request only after a quorum has answered within one round of 4 s, and its slowest polls are more than 4 s apart.
- **Fix.** Each new voter of a round makes the next poll due in 150 ms.
- **Test.** `random_mixes_and_stalls_keep_every_promise_and_converge` failed without the fix on one build.
