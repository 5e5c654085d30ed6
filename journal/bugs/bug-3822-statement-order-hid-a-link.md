# Bugs 3822 and 3823: a sum of two statements of one group depended on their order

- **Found by** the money tester, a model, on real processes, in the [search for rejected links](../rejected-links.md) before that was merged.
- **Symptom.** Only Ben's file held the rejected link. After Ann's file, from release 0.5.0, the sum did not name the continuation, and was final if the book had room again.
  Saving her statement over his also lost the only proof of the link.
- **Cause.** The sum read one statement per group, because equal states used to have equal links.
- **Fix.** It takes the links of every statement. A replaced file that proves more about links is kept beside the new one.
- **Test.** `statements_of_one_group_have_the_links_of_each_in_any_order`.
- **Limit.** Ann's file alone is final without the link, if only members with release 0.5.0 were present once the book had room.
