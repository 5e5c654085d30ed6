# Bug 113: orderly leaves took the only copies of the log

- **Found by** the membership tester, a model.
- **Symptom.** Four members left as soon as four newcomers voted. No remaining member could export the log.
- **Cause.** A leaver took "nobody has asked" as proof that the others held its records. Backfill starts after a pause of 4 s, and
  above 9 voters there was no check.
- **Fix.** The leaver lists what it holds, and waits until members that stay confirm durable copies. Those that lack a part fetch
  it from the leaver first.
- **Rejected.** A longer wait for requests: a member whose queries have failed pauses for up to 6 s per voter, so no wait proves
  anything. Waiting until every member has the log: under load that may never happen.
- **Cost.** Two new messages, and a leave that lasts as long as its transfer. A leaver that has lost contact stays in `leaving`
  for 60 s.
- **Limits.** Confirmations are unsigned. A signature would not help much, since a dishonest member can also take the copy and
  serve nobody. Certificates after a missing epoch of the leaver are not handed over.
- **Tests.** `newcomers_get_the_log_when_all_earlier_members_leave_at_once` and
  `log_survives_a_turnover_at_any_roster_size_and_under_loss`.

## Still open

A tester of the fix, a model, found that a handover which times out counts as confirmed, so a member that slept for a minute never gets the log.
`leaver_resumes_a_timed_out_handover_after_a_wake_or_restart` is expected to fail.

Commit fc91cda fixes that case on real processes, and was undone: with it, seed 2 of
`random_faults_of_24_to_80_honest_members_on_the_default_radio_converge` needs 124 s to drain, which fails that test. The cause was not traced.
