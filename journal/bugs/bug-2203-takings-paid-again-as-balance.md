# Bug 2203: a batch without `--stalls` paid takings again

- **Found by** the suspected-losses tester, a model, in release 0.5.0.
- **Symptom.** A nightly batch paid a founder 15.00 as a stall, and the final batch paid them again as a member.
- **Cause.** The journal summed payments by kind, and the kind depended on the options.
- **Fix.** A batch records the registered stalls, and a later one that lacks one is refused. Payments to one key count against all of its stall and member lines.
- **Test.** `takings_are_paid_once_whichever_batch_lists_the_stall`, `stall_that_was_declared_lost_earlier_must_still_be_listed`.
- **Cost.** Release 0.5 cannot read a new batch that has stalls.
