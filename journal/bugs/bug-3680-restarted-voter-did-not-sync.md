# Bug 3680: a restarted voter took up to 15 s to get its only neighbor's expenses

- **Found by** a developer, a model, with other seeds of `every_phone_sees_every_expense_although_only_two_are_ever_awake`, which [an undone change](../returns-on-a-fast-channel.md) had failed.
- **Symptom.** With kills, a phone lacked an expense after 5 s on 25 of 300 seeds, and for up to 14.5 s. A pause, a sleep or a lost link failed on none. Every final sum was right.
- **Cause.** A restarted voter synced only once it had overheard more new turns than a third of the voters, and one stalled neighbor takes fewer. Its pulls then brought a few events every 2 s.
  Entries that the neighbor had ordered meanwhile were in no run. And each late event made its absent creator count as present, so that neither phone sent a summary for up to 15 s.
- **Fix.** In a kitty of 4 to 9 voters, a restarted voter syncs at once. Larger groups still wait, because their simultaneous syncs would take the airtime of the turns.
  Smaller ones order little without each voter. Syncing there too let the old device of `old_device_that_signed_that_renewal_does_not_take_the_new_id_from_a_later_checkpoint` see the renewal that it must miss.
- **Test.** `restarted_voter_gets_the_final_expenses_of_its_only_neighbor_at_once`.

The seed is the start time of the network, in steps of 10 ms.

| Build | Seeds | Not complete after 5 s | Longest, in s |
| --- | --- | --- | --- |
| Before | 0 to 299 | 25 | 14.5 |
| Any stall starts the exchange, whoever is heard | 0 to 149 | 8 | 6.0 |
| Only a voter that holds runs syncs at once | 0 to 599 | 9 | 14.5 |
| A voter syncs once it has a pending entry | 0 to 599 | 5 | 14.25 |
| Every voter syncs at once | 0 to 149 | 0 | 4.5 |
| The same in a small kitty (**chosen**) | 150 to 749 | 1 | 5.0 |

Times are the last sample without every expense, at intervals of 0.25 s. The remaining seed, 151, was not traced. A summary follows 2 s after the last ordered event, so one late block costs that much again.
A late event still makes its creator count as present. No seed of the chosen build showed that delay.

That remainder is open: `restarted_voter_shows_every_expense_of_its_only_neighbor_within_one_step` runs seed 151, and is expected to fail.
