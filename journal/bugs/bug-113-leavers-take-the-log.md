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

## Second fix

- **Found by** a reviewing tester, a model. The remaining member slept for a minute, and never got 2,100 entries.
- **Cause.** A handover that timed out counted as confirmed.
- **Fix.** The store remembers it. Each wake and restart repeats it in `left`, and the quota skips that store.
- **Rejected.** Returning to `leaving`, in which a rejoin has no effect.
- **Cost.** Each attempt keeps the radio on until 60 s pass without progress.
- **Limits.** Neither the status nor `delete` mentions an unconfirmed handover. A dissolution has no handover.
- **Test.** `leaver_resumes_a_timed_out_handover_after_a_wake_or_restart`.
