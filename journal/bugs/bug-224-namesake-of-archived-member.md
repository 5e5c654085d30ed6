# Bug 224: a name selects the namesake of an archived member

Found by the clients tester, a model. `pay Ben` paid a newcomer named Ben once the first Ben was archived.

**Cause.** The command line searched `members`, which omits archived accounts.

**Fix.** `GET …/accounts` lists all accounts and the ids that the node has yet to fetch. A name is resolved only against a complete list. `members` is unchanged, because its documents say that it omits the archive.

**Test.** `name_of_an_archived_member_is_ambiguous_with_its_namesake`.

**Cost.** A customer of a large stall must fetch every archived account before it can pay by name. An `@id` needs one, and a key none.
