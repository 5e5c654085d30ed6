# Bug 702: of two counters with one predecessor, no stall named the till's own

- **Found by** the operator tester, a model.
- **Symptom.** One stall on day 1, two counters on day 2, and the till also joined the second. On day 3 both new stalls named the second counter. Without the
  first one's statement, `settle` paid 0 of 40.00 with status 0, and `reissue` issued 50.00 of a remainder of 10.00.
- **Cause.** The fix of [bug 295](bug-295-no-stall-named-the-tills-own.md) preferred a chain with any own stall. Both chains had that of day 1.
- **Fix.** A chain ranks lower if another has all of its own stalls and more.
- **Test.** `new_stall_names_the_tills_own_counter_of_two_with_one_predecessor`.
