# Bug 3561: a full book of expenses suppressed the link to a continuation

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** A member with 256 open expenses continued the kitty, and the others showed the old group's sum as final.
- **Cause.** A link counts toward that limit, and the node signed none that the ledger would reject.
- **Fix.** It signs the link once anyway. Each member that holds or orders it remembers it, and signs it if its own book has room, as for [bug 2831](bug-2831-leave-suppressed-the-link.md).
- **Test.** `link_of_a_member_with_a_full_book_is_signed_once_and_reaches_the_others`.
- **Later fix.** If no member had room, the statement's file lacked the link, and so did a member that skipped its record by a checkpoint. Both now
  [read rejected links from the log](../rejected-links.md). A holder without room also has a displaced link ordered. The tests are in `full_books.rs`.
