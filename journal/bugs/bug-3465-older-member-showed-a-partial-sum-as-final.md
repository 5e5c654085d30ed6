# Bug 3465: a member on 0.5.0 showed a continued kitty's partial sum as final

- **Found by** the kitty tester, a model, on real processes.
- **Cause.** A link was a `Cancel` with no tag, chosen so that 0.5.0 would ignore it.
- **Fix.** Release 0.5.0 keeps a sum provisional if it lacks the group of a copy's origin. A link is now such a copy, of a payment from its sender to itself.
- **Test.** `link_is_a_copy_that_names_its_group_and_changes_no_debt` pins the form. The released binary is not in the repository.
- **Cost.** Release 0.5.0 lists the link as 0.01 that was entered again, with the memo "Also sum group" and the id. A link takes 19 of its sender's 8,192 units in place of 8.
