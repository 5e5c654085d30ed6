# Bug 2891: a refused `retire-device` still retired the device

- **Found by** the second membership tester, a model, on real processes. The running stall then signed no challenge.
- **Cause.** The fix of bug 2409 retired the device if any group's check passed, and that of a dissolved group always does.
- **Fix.** One refusal retires nothing.
- **Test.** `refused_retirement_changes_no_group`.
- **Cost.** An abandoned group blocks the command until the member leaves and deletes it.
