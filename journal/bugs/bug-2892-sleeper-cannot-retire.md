# Bug 2892: a sleeping voter could not retire

- **Found by** the second membership tester, a model, on real processes. It was a regression of the fix of bug 2409, and the error blamed the other voters.
- **Cause.** The check needs a current node.
- **Fix.** It wakes a voter that the roster retains. That voter signs no `Resume` during the check, because the retired store would not hold the new id.
- **Test.** `retained_sleeper_retires_and_moves_without_a_confirmation`.
