# Bug 1771: a restored joiner's member list omitted the founder

- **Found by** the device simulation, seed 104002812, through the convergence oracle's new check of a voter's account.
- **Sequence.** A device joins a stall, and is moved before it has a ledger. The new device receives the till's first events before any checkpoint.
- **Symptom.** `list_members` lacked the till until a record involved it.
- **Cause.** The check of the store applies the genesis roster, so this joiner orders events from the genesis record on. Only the replay of a journal marked all accounts for the report.
- **Fix.** Applying a roster marks them.
- **Test.** `joiner_that_is_moved_before_it_has_a_ledger_lists_the_till`, whose seed 5 fails without the fix.
- **Later.** Such a joiner also ignored the roster that its invite pins. Since [bug 3702](bug-3702-restored-joiner-ignores-its-pin.md) it waits for a checkpoint.
