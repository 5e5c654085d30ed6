# Draws that no entry holds

A ticket serves many groups, so its file cannot commit together with one group's store. Kills, full disks and restores left offsets
signed with no entry in the outbox or the log, and their value was lost (bugs 206 and 207).

| Option | Judgement |
| --- | --- |
| Free every range that the store lacks | Unsafe. A lost store may have sent it, and signing it again for another group makes a double-draw proof against an honest holder. |
| Commit the outbox first, and the ticket before sending | Needs reservations across groups and a second wait in the commit path, and does nothing for restores. Not built. |
| Void every such range in the order | Safe, but a customer who has walked away reads "nothing was paid" and cannot spend the value. |
| Free it if the store proves that it was never sent, and void it otherwise | Chosen. |

The proof is one row: by ticket, the end of the draws that may have left the device and are no longer in the outbox. It starts at
the ticket's signed end, so it says nothing of earlier stores. A rollback clears it, and every committed draw advances the rollback
counter, so no other store on the device has sent a draw while the row lasts.

The void is a purchase of zero with an empty range. Version 3 already refuses the offsets below any rejected draw, so it works in
existing stalls, and its signature is worth nothing. Its cost is one rejected row in the history. The first version voided
only for an open account, and lost the draw of a backup from before a leave.

`verdicts_and_tickets_agree_with_the_log_under_random_faults` checks on 60 seeds that the value adds up and that no two groups hold one offset.
