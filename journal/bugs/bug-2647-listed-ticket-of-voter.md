# Bug 2647: a listed ticket kept paying if its holder had a vote

- **Found by** the operator's tester, a model.
- **Symptom.** Five of five purchases applied after `collect` had delivered the list.
- **Cause.** A segment's block was ordered only ahead of a carried draw, and a voter carries its own.
- **Fix.** Each second, a holder of the list queues the block of each listed ticket on which a voter has drawn.
- **Limit.** A voter's listed ticket that the group has never seen pays until that block is ordered.
- **Test.** `listed_ticket_of_a_voter_is_blocked`.
