# Bug 505: an archived closed account is spendable

Found by the clients, history and membership testers, all models. A member that had left saw its balance as spendable and current once it was archived.

**Cause.** `is_account_closed` read only active accounts.

**Fix.** It and the terminal phase use `find_account_state`, which includes the archive. An account whose archived state is not fetched is neither spendable nor current. A closed account no longer revives itself.

**Test.** `archived_closed_account_is_neither_spendable_nor_revived`.
