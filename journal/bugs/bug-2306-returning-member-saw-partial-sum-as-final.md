# Bug 2306: a returning member saw a partial sum as final

- **Found by** the browser tester, a model; the kitty tester, a model, confirmed it through the command line.
- **Symptom.** Ann saw as certified that Dan owed 20.00, while he was owed 40.00.
- **Cause.** Nothing in the old group named its continuation.
- **Fix.** Each member of a continuation submits a link to the old group, and a sum without a linked group is provisional and names it ([links between groups](../links-between-groups.md)).
- **Test.** `sum_of_closed_groups_is_final_exactly_if_it_has_both`.
- **Cost.** Members of only the old group need both statements for a final sum.
