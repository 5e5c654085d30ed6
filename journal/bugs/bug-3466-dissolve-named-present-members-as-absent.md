# Bug 3466: `dissolve` just after a return named present members as absent

- **Found by** the kitty tester, a model, on real processes.
- **Cause.** The warning used the status from before the command, which lags a return.
- **Fix.** If a member counts as absent, the command reads the status again after 3 s. A suspended one can need longer to regain its vote, which the warning now says.
- **Failed attempt.** Naming only those that were absent at every poll missed one whose silence was briefly below the threshold.
- **Test.** `dissolution_just_after_a_return_names_only_the_member_that_is_still_absent`.
- **Cost.** With an absent member, `dissolve` submits its request 3 s later.
