# Bug 2834: the expenses of an unshared continuation did not follow into another generation

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** Ben continued alone, recorded an expense, and joined a group of generation 2. `continue` succeeded without entering it.
- **Cause.** `list_missing_copies` required equal generations.
- **Fix.** It copies the final entries of any earlier group that nobody else has joined.
- **Test.** `expenses_and_declines_of_an_unshared_continuation_follow_their_author`.
- **Second symptom.** If the unshared group had the higher generation, commands kept selecting it.
- **Second fix.** A join records its generation in each later unshared group, which then ranks below the joined one: `shared_continuation_supersedes_an_unshared_one_of_a_later_generation`.
- **Not chosen.** No rule on the ledgers can tell this from a group that was founded after the join, to continue the shared one. Their times come from different clocks.
- **Cost.** The record precedes the join, so it stays if that is refused. It matters only if the device shares another group of the joined generation, which commands then select.
