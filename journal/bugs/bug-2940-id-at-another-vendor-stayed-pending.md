# Bug 2940: one id and amount stayed pending at a second vendor

- **Found by** two existing tests, after the fix of bug 2856.
- **Cause.** Equal ids have equal tags, and the device grouped attempts by tag and amount alone. The order read as paid, so its request was withheld.
- **Fix.** An order's attempts are those at its stall or its vendor's.
- **Tests.** `id_that_paid_a_stall_is_refused_at_its_replacement_but_not_at_another_vendor` and `device_that_has_visited_many_stalls_is_as_cheap_as_a_new_one`.
