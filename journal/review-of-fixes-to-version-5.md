# Checks of the fixes to version 5

Testers that are models, and wrote none of the code, read each changed test and tried each class of fix on real processes. They ran no changed test.

## Scenarios

Three simulated seeds from 7710001 of 35 scenarios, at 04ea9663 against 07d463de: no violation in either, and 13 hold against 14. These figures are the worst seed's.

| Scenario | 07d463de | 04ea9663 |
| --- | --- | --- |
| `multi_hop`, formation (limit 30 s) | 27.8 s; 2 of 6 seeds miss | 35.2 s |
| `unicast`, formation | 31.8 s | 42.6 s |
| `camp`, latency p99 | 1.5 s | 2.5 s |
| `peak`, arrival p99 | 6.0 s | 4.2 s |
| `dishonest` | One seed does not converge | The same seed does not; arrival p99 132 s against 82 |
| `flood`, `slow_access_point` | Converge | One seed of each does not |

The last row is untraced. The scenarios collapse on other seeds of 07d463de too, so three seeds do not separate a regression from a redraw. A first suspect for `flood` is the fix of bug 2780.

## Reproduction scripts that need a changed copy

| Script | Change | Reason |
| --- | --- | --- |
| `platform/settlement_files_not_synced`, `platform/stall_load_with_faults`, `storage/stall_load` | Accept exit status 3 if `PROVISIONAL` is its only cause | Bug 803 |
| `storage/restored_till_locks_ticket_value`, control only | Pass `--discard-last-copy` | Bug 2105 |
| `kitties/kitty_load` | Pass `--group` to `continue`, and expect members of only the first group to be provisional | Bugs 2306 and 2317 |

A reviewer read the copies, and found only those changes.

## Tests that reviewers still rate as weaker

- The expected failure of bug 120 has seeds 5 to 11 too, because its first three no longer show the bug. No fix explains that.
- The engine's late-sale fixture tries up to 16 setups until a writable voter carries the request.
- `late-sales.test.js` no longer covers the refund at `leave`, and the unsigned retry in `interrupted-orders.test.js` lapses instead of being replaced.
- The upgrade test declares an archive's staff device lost, without asserting the refusal before that.
- Nobody reviewed that the convergence oracle now reads `Dissolved` with missing entries as dissolved.

## Leads

- Device-simulation seeds 2480 and 3288 failed at 5c18f714: a restored leaver reads as left, and a leaver deletes while the only other holder sleeps.
- A statement that the collector rejects counts as saved, and a stall's store that does not open is deleted without the check for unsaved sales.
- A customer on 0.5.0 shows a failover stall's order number without its letters.
- On unicast, after two handovers, a customer found no failover stall at later staff.
- Two simultaneous retirements around a restart may both pass.
- `printed_code_keeps_selling_while_one_of_three_staff_devices_runs` failed once under load with `not_caught_up`.
