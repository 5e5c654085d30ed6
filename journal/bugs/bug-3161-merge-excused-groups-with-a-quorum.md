# Bug 3161: `merge` excused groups that had a quorum

- **Found by** [a reviewer of the site's harness](../review-of-the-site-harness.md), a model, by reading.
- **Symptom.** The line `groups with a quorum` omitted two kinds of group, with their unfinished payments:
  - A group of five with one dishonest member and one on a lost machine. After the expulsion, three of its four voters remain.
  - A group that lost a third of its members, and closed all the same.
- **Cause.** The rule inferred the roster from the plan, and took a dishonest member for a voter to the end.
- **Fix.** A closing statement proves a quorum, and dishonest members count on neither side. If one is still in the roster and blocks the group, the group now counts against the product.
- **Tests.** `dishonest_member_does_not_excuse_a_group_that_lost_one_of_four_honest_members`. `site_settles_and_merge_detects_altered_or_missing_results` expected the closed groups to be omitted. It now requires them, and still requires unclosed groups without their emulator to be omitted.
- **Cost.** None.
