# Bug 2601: a leaver took an absent member's expenses with it

- **Found by** the second core tester, a model, on real processes.
- **Symptom.** The others' `debts` said as final that nobody owed anything.
- **Cause.** Only a voter submitted held runs, a leaver asks for no vote, and a group that is ordering answers no summary.
- **Fix.** A holder that cannot order sends its runs unasked, and is `left` only once they are ordered.
- **Test.** `leaver_without_a_vote_passes_the_held_expenses_to_the_voters`.
- **Cost.** A leave can take 2 s longer per 500 bytes of held entries.
