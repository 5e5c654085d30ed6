# Bug 2504: the site's driver forgot slow submissions

- **Found by** the study of bug 1592, as three violations for one correct purchase. A tester, a model, traced them.
- **Symptom.** Of 27 purchases that were acknowledged after 12 to 15 s, `merge` reported 31 violations and no latency. If they never became final, it reported nothing.
- **Cause.** The driver recorded a payment only at its acknowledgement, and abandoned the call after 10 s, although the node could still execute it.
- **The same mistake elsewhere.** Each of these dropped the slowest payments:
  - A refused payment had no record.
  - A payment that fell due while its node was starting or joining was never submitted.
  - A payment that fell due before a party was current had no latency: 671 of 5,348 in one run.
  - Nor had one whose party departed without having seen it final.
- **Fix.** A payment is recorded before its first call, no call is abandoned, and the audit asks for the rest. In an undisrupted group every scheduled payment has a latency. [The counts](../../docs/site.md#payments) account for all of them.
- **Test.** `payments_that_are_acknowledged_after_the_submit_timeout_are_counted`. The tester's two scripts now give 27 latencies with no violation, and 27 unfinished purchases.
- **Cost.** Site figures before and after are not comparable: the earlier ones are lower bounds.

The driver of `run` and `sim` does not have the mistake. It records a submission first, retries until the node answers, and counts the rest as pending. It leaves out the latency of a payment
whose party is catching up or departs, by the brief's definition, and reports their number.
