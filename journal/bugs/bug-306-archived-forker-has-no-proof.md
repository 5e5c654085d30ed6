# Bug 306: the proof against an archived forker is unavailable

Found by the ordering tester, a model. A newcomer with the whole log listed no fork proof once the expelled account was archived.

**Cause.** `list_fork_proofs` read only active accounts. A proof against an account that was archived first was also dropped, and shown as an expulsion.

**Fix.** The list includes the archive. A node that holds a proof against an archived account has it revived, and then expelled.

**Test.** `newcomer_lists_the_proof_against_an_archived_forker`, `fork_proof_expels_an_archived_account_and_stays_listed_once_it_is_archived_again`.

**Cost.** Each call reads all archived accounts.
