# Settling from partial and conflicting files

Bugs 214 and 217 to 219 showed that one more file could lower a payout. A statement holds each account's totals and signatures, and
not who paid whom, so settlement needs rules for what the files leave open. These options were compared by argument.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The latest file lacks an account | Count the payments of its latest earlier version, pay its balance to nobody, and name the group. | Setting its balance to zero, as archiving implies: a vendor could take an unspent top-up with no signature. Giving the surplus to the takings: that pays sales that were refunded since. |
| Who may void a draw | The holder's signed file | Any file: an old till then cancels every sale. |
| Which of a vendor's stalls bears a double draw | All that drew it, starting with the newest | The later stall: its founder chooses the time. A choice per ticket: it can use up the payee that a second ticket needs. The operator: its loss has no bound. |
| Two accounts draw one ticket in two histories | Keep both, and dispute the overlap. | Dropping the second account, which lost its other tickets and top-ups. |

A vendor is now owed at most one ticket value, so a cheating vendor counts as one stall in the operator's loss, not four.

Two costs remain, each named with exit status 3:

- A top-up that was spent after the last file that shows its account is paid to nobody.
- A customer who hands in its own file of a second history is paid by it, at the vendor's expense. An accomplice of whoever holds an
  old till has the same files as an honest customer whose refund the vendor hides.

`any_subset_of_files_settles_and_reissues_what_it_proves` compares random subsets of statements and receipts with an independent tally,
over archived accounts, refunds, two stalls and two histories of each. `balance_tally.rs` does so for top-ups, payments between members
and kitties. It found that two histories gave the vendor what a missing account had received.

## Who bears a double draw

Up to release 0.4.1, a maximum flow over the proven payments between customers chose who bore a double draw. It needed an index in the store and statements of up to
256 MiB, and each fix of bugs 217, 270, 277, 291 and 712 moved the error to another history with the same totals. Version 5 keeps ticket value in the takings,
so there is nothing to attribute, and the flow and the index are deleted.

For archives and `--ticket-holders-vote` groups, the options were:

| Option | Result |
| --- | --- |
| Pay everybody, and print the disputed sum | An operator who pays the file overpays, and `owed + disputed` no longer reconciles. |
| Withhold the sum once, in a fixed order | That is the guess that caused the bugs. |
| Withhold it from each account that may have received it (chosen) | Each payout is right under every attribution. A cheat can delay up to that sum of each member's received payments, and the operator must divide the rest. |

`settlement_conserves_value_and_withholds_only_from_possible_bearers` runs random payments and refunds in two or three stalls of mixed versions against an
independent count of the excess draws. It passed 5,000 cases.
