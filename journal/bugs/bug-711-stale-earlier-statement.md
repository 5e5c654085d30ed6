# Bug 711: "Save the earlier statement" saved a stale file with no warning

- **Found by** the clients tester, a model.
- **Symptom.** Staff left a stall, which sold 40.00 more and closed. From the files that their wallet offered at its successor, `settle` paid 7.00 of 47.00.
- **Cause.** The dialog neither woke the earlier group nor read `is_closed`. Since the fix of bug 571 it also took a customer's proof of a refund for a kept statement.
- **Fix.** It fetches the later entries first, as `huddle statement` does, and shows a notice if the statement is still not closed. It offers no customer's store,
  and of the ticket evidence only a closing statement with every account (`?closing_only=true`).
- **Test.** `partial-views.test.js`: "staff that left the earlier stall…", in three variants.
- **Cost.** Out of range, the button appears after 10 s.
- **Limit.** A statement that is not closed can still be saved, because the stall of a lost till has no other.
