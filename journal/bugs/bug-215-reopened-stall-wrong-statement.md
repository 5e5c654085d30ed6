# Bug 215: after a reopen, `statement` saved the old stall

Found by the stalls tester, a model. `settle` then paid 5.00 of 45.00 with status 0.

## Cause

Replaced stalls were looked up among the active groups only. The old stall never ends, so it became the default when its replacement dissolved.

## Fix

They are looked up among all groups, and only a stall of the same vendor replaces one. If staff hold an active and an ended stall of one vendor with no link between them, the command asks for `--group`.

## Tests

`a_replaced_stall_does_not_become_the_default_when_its_replacement_closes`.
