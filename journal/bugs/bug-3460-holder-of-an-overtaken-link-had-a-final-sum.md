# Bug 3460: the holder of a link that a dissolution overtook showed a partial sum as final

- **Found by** a developer, a model, in the device simulation.
- **Symptom.** Cleo's `debts` named Ben's continuation as missing. The others dissolved the old group without both, and her sum became final without it.
- **Cause.** The link was only a held run, and a dissolution drops those.
- **Fix.** A node [remembers each link](../shown-entries.md) until the ledger has one to that group. Its `debts` and the view of its statement stay provisional. The statement's file cannot show it.
- **Test.** `holder_of_a_link_that_a_dissolution_has_overtaken_has_no_final_sum`.
