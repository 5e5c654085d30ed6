# Bug 2870: viewing a statement in the wallet counted as saving it

- **Found by** the second stall tester, a model.
- **Symptom.** The wallet then deleted the only copy of a stall's sales without its warning. No release had this fault.
- **Cause.** The first fix of bug 2105 recorded each `GET /statement`.
- **Fix.** The wallet fetches a preview, and records the statement when it saves the file.
- **Cost.** One more request.
- **Test.** A browser test in `failover.test.js`.
