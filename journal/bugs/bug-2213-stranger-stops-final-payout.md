# Bug 2213: a ticket holder stopped the final payout for 0.01

- **Found by** the guards tester, a model, in release 0.5.0.
- **Symptom.** One draw in an unregistered group withheld every leftover, with no override.
- **Cause.** Any incomplete reason made all leftovers provisional.
- **Fix.** Only a reason that may hide sales does. The draw is reserved. An open group needs `--lost-stall`, because it may be a real stall that has sold more.
- **Test.** `draw_at_a_strangers_group_is_reserved`.
- **Cost.** One decision for each open group.
