# Bug 557: one rejected deposit made overlapping ones fail as `deposit_used`

- **Found by** the core tester, a model. Release 0.3.0 has it.
- **Symptom.** Of 60 deposits to a member that was rejoining, the first few were rejected as `recipient_closed` and all others as `deposit_used`. Nothing was credited.
- **Cause.** The issuer signed a running total that included its pending deposits. Once one was rejected, every later total was too high.
- **Fix.** A deposit to another member is signed only after the earlier one to that account has executed. One to the issuer's own account waits only if the
  pending ones overflow its balance. A restored store keeps a deposit that waited for this reason, because no later state can have failed it.
- **Same mistake.** A refund failed as `refund_too_large` because of a pending refund that was then rejected. It now waits for that result.
- **Failed attempt.** The issuer's deposits to itself always waited too, and 4,000 of them then took over 60 s in a script of bug 113. `deposits_to_the_own_account_overlap` covers that.
- **Not chosen.** Signing a `deposit_used` entry again would leave false rejections in the history, and after a wipe would execute ids that 0.3.0 reported as rejected.
- **Tests.** `deposit_applies_once_after_rejected_deposits_restarts_and_restores`, `own_deposit_applies_after_one_that_overflows`, `partial_refund_applies_after_a_rejected_full_refund`.
- **Cost.** Deposits to one other account take one ordering delay each, and those that still wait when the issuer sleeps or stops apply only on its return. A refund that exceeds what a pending one leaves fails after that one, instead of being refused at once.
