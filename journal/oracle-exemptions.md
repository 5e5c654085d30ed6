# What exempts a group from the device simulation's oracles

## Problem

A review found that the product could excuse itself. A device's `too_few_intact_voters` exempted its group, any exit status 3 of `settle` passed, and lateness was read from the
device's own mark. One device in `dissolved` with a gap exempted its group even without a store loss. In the other direction, a count of lost stores ended the wait for a group that
then recovered ([bug 3420](bugs/bug-3420-simulation-exempts-a-group-that-recovers.md)).

## Decision

The simulation records its own faults per group (`store_facts.rs`): whose store is lost, which device held each vote, and so each voter's weight in a renewal. **An exemption needs
that record. What a device says can only narrow it.**

| Oracle | Exempt before | Exempt now |
| --- | --- | --- |
| `convergence`, a stopped group | Any store loss, and either a notice or more lost stores than any renewal replaces | The documented table refuses the weights of a held or pending roster, **and** a device says so |
| A dissolution with a gap | Always | Only after a store loss |
| Missing entries | After any store loss | Up to the last position that no device holds |
| A wait for history | If any position is lost | If the account's own store was lost, and a lost position may be its own |
| A dissolved group | Only pending submissions were checked. A voter that had ever lost a store gave no share. | Each member must learn of it. A voter that has recovered its vote counts. |
| `settlement` | Every exit status 3, and every refusal of `reissue` | Each reason must name evidence that the files lack. If they hold every payment, the takings must be exact. |
| `late_sales` | Lateness was not checked | True time decides, unless a clock stepped or a store was lost |
| `debts` | Each view with a provisional or undetermined entry | After the healing, only with a store loss, or a group that the device does not hold |
| `receipts` | Also any error in listing them | Only a disk's fault. The exemption for another device's request rests on the frames. It briefly also covered a retired device that runs again and signs, which is [bug 3662](bugs/bug-3662-retired-device-signs-a-purchase.md). |

## Counts

Before: 2,000 seeds from 510,000,000, with 5,639 groups. After: 4,000 seeds from 510,013,000, with 11,253 groups.

| | Before | After |
| --- | --- | --- |
| Stopped | 554 (9.8%): 15 on a notice alone, and 539 by the count, with no notice required | 626 (5.6%), each by both |
| No member has a ledger | 2 | 459 (4.1%). Most of these counted as stopped before. |
| Dissolved by the phase alone | 0 | Not counted |
| Missing entries; a wait for history | 2; 0 | 1; 0 |
| A device cannot get the closing log | 135 (2.4%) | 565 (5.0%), because the check now covers members with nothing pending |
| Settlements with exit status 3 whose takings are not compared | 2,022 of 4,500 (45%) | 764 of 9,057 (8.4%) |
| Refusals of `reissue` that are not checked | 1,951 | 0 of 4,040 |

So about as many groups are exempt as before, 9.7% against 9.9%: the faults really are that harsh. The gain is that each exemption is now checked.

## What it found

The stricter oracles found bugs [3422](bugs/bug-3422-counter-lacks-an-ordered-parent.md) and [3423](bugs/bug-3423-price-code-precedes-its-commit.md), and the first fix of
[3300](bugs/bug-3300-lookup-denies-a-paid-id.md) to be incomplete. No seed failed the new checks of settlements, debts or dissolutions.

## Wrong guesses

The record was first as strict as the table of weights, and was widened only where a seed showed a stop that the protocol's page allows.

| Seed | What the record lacked |
| --- | --- |
| 510001640 | A group that was founded and lost between two observations |
| 510004964, 510008990 | The pending roster, whose only voter had lost its store |
| 510006007 | A deleted store passes no weight on when its device is retired. |
| 510015621 | A store that is lost during a renewal may have vouched already. The simulation cannot see the signature, so it takes a notice during another loss as that. |
| 510027843 | A second device's `Resume` that is ordered after it has stopped. Only `store_replaced` on a key that has had such a fault shows that. |
| 510070100 | A stall of three voters is about to shrink to the one with the lowest account id, which had lost its store. The first correction exempted the loss of any voter's. |
| 510051164 | A failover stall that a second device opened before it stopped |

The first check of late marks took the deadline from the first call, which the device may refuse, and allowed only half of the 4 s by which two simulated clocks differ. When seed 510042322 then failed, the
rounding of timeouts was blamed, and the check was changed to use the staff's actual skew. The seed still failed: it is [bug 3427](bugs/bug-3427-idle-period-sets-a-voters-clock-ahead.md).
