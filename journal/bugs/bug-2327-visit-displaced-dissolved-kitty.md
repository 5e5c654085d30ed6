# Bug 2327: a visited stall displaced a dissolved kitty

- **Found by** the interface tester, a model, on real processes.
- **Symptom.** After `dissolve`, `statement` failed, and `export` replaced the kitty's file with the stall's.
- **Cause.** The default preferred an open visit to an ended group.
- **Fix.** A device with a kitty never defaults to a visit.
- **Test.** `visited_stall_never_displaces_a_kitty_and_its_purchases_are_found`.
- **Cost.** Its owner passes `--group` for a stall.
