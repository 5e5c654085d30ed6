# Bug 3825: a discarded log made a final sum provisional for good

- **Found by** the money tester, a model, on real processes, in the [search for rejected links](../rejected-links.md).
- **Symptom.** A closed kitty with one full book was final. After the quota had discarded its log and the node had restarted, it was provisional.
- **Cause.** The searched length was stored only once per 1,024 records, and the repeated search stopped at the discarded ones.
- **Fix.** A discard first finishes the search and stores its length.
- **Test.** `sum_of_a_full_book_stays_final_after_its_log_is_discarded`.
- **Limit.** A statement that is exported after the discard lacks the log, so its sum is provisional. So is the node's if release 0.5.0 has discarded the log.
