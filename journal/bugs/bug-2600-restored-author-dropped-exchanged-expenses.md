# Bug 2600: a restored author's `Resume` discarded the expenses that other phones held

- **Found by** the second core tester, a model, on real processes.
- **Symptom.** Ben held three of Ann's expenses. Her phone was restored without a quorum, and only the first became final.
- **Cause.** Her new store's `Resume` took the nonce of the held runs. A renewal does so by a ledger rule, so no priority among carriers could prevent it.
- **Fix.** A store that receives runs of its own account keeps their entries, and signs them again with their tags once its history is complete. A repeated id waits for that entry, and takes its result.
- **Test.** `restored_author_signs_its_exchanged_expenses_again_and_a_repeated_id_adds_none`.
- **Cost.** One table. An author that meets no holder before the quorum still loses them.
