# Bug 2308: two continuations disagreed

- **Found by** the browser tester, a model; the kitty tester, a model, confirmed it through the command line.
- **Symptom.** Ann showed 75.00 for Ben, and he 81.00. His commands selected the group that he had founded alone.
- **Cause.** Nobody learned of the first continuation, and the device preferred the newest one.
- **Fix.** A member that holds a link gets `already_continued`. A group that its founder shares with nobody yields to another of its generation, and `continue` copies its expenses there.
- **Test.** `member_who_has_heard_of_a_continuation_founds_no_second_one` and `expenses_and_declines_of_an_unshared_continuation_follow_their_author`.
- **Cost.** Two shared continuations are linked and not merged.
