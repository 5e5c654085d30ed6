# Settlement by obligation

## The problem

Testers found 30 wrong or refused payouts in release 0.5.0, although eight three-day festivals had settled to the cent. Most had one of three causes:

1. Settlement iterated over the files that were present. A vendor, a till or a top-up that no file led to was never examined.
2. Every open question made all leftovers provisional, and many had no decision that cleared them.
3. The journal summed payments per line, while value can move between lines.

The simulation could see none of this: its oracle accepted any incomplete settlement, and never asked for a final batch. The new `final_payout` oracle pays a nightly batch, loses a device
and files, leaves a ticket and a vendor unlisted, and makes every decision that the settlement asks for, except that no device which has answered is declared lost.

| Code | Seeds | Failures |
| --- | --- | --- |
| Release 0.5.0 | 128 | 46: an unlisted ticket 18, a missing receipt 13, no named cause 8, a shorter log 3, a missing vendor 2, cash that did not reconcile 2 |
| After the change | 1,000 | 0. Of the 769 final batches, 558 needed a decision and 143 reserved value. |

The simulation has no stranger, no stall without a vendor identity and no second history. `tests/money/final_batches/` covers those with the real program; its first 35 tests all fail on release 0.5.0.

## Which questions delay the final batch

| Option | Result |
| --- | --- |
| A decision for each reason, as first proposed | Nine more kinds of decision. Each says only "reserve it", and a cheat can cause any number of them. |
| Never delay; reserve what is known | Wrong: a stall that was not collected may have drawn any ticket. |
| **Delay only for a reason that may hide sales** | Chosen. `IncompleteReason::may_hide_sales` is an exhaustive match. The others reserve their value, and batches are cumulative, so a later one pays it. |

That needed three reserves which had been implicit in the refusal: sales without a signed request, tickets of missing accounts, and the excess of repeated replacements.

The first draft let an open, unregistered group pass too, since the operator owes it nothing. But it may be a real stall that `--stalls` omits, whose later sales would be repaid as leftovers.
It therefore needs a closing statement or `--lost-stall`. A stranger can cost the operator one option per group.

## Value that moves between lines

Remembering the registered stalls stops the reported double payment, but not its reverse, in which a final batch pays a founder as a member and `--stalls` comes later. So an overpayment also counts
against the lines to which its value can move. The same step covers a reissue after a final batch, and two replacements whose files arrive in either order.

A founder can spend takings that top-ups paid, also after a batch has paid them.

| Attempt | Result |
| --- | --- |
| Deduct the founder's overpayment from the members that have received anything | Wrong (2810, 2811): a state does not show who paid whom or why the takings fell, so a bystander bore it. |
| Pay only the locked ticket value until the close | Exact, but it changes honest stalls' nightly payments. The three-day load found one of 77.41 instead of 81.66, in one of two runs. I had misread that load as having no such stall. |
| **Record the founder's spent total and each member's received total, and deduct only what their growth proves** | Chosen. If members have also paid each other since that batch, or release 0.5.0 wrote it, the rest needs [the founder's transfers](founder-transfers.md). |

Where ticket holders vote, spending the takings is the group's purpose, so there the payment waits for the close.

A copy of each ticket's draws in each batch would keep a vendor's sales after its only statement is destroyed. That was estimated at 17 MB per batch for 500,000 pairs of stall and ticket, and not built.

## Answers of release 0.5

Stored answers have no countersignature, and a forger can strip a new one.

| Option | Result |
| --- | --- |
| Accept files without it | The forgery still works. |
| Refuse them | A finished event's files no longer settle. |
| **Mark each new challenge** | Chosen. Two of its ten bytes say that answers need the countersignature, which leaves 64 random bits. |

A vendor's only device needs none, and `reissue` has no such mark, so it requires one from all others. The signature is outside `known_stalls`, where release 0.5 ignores it.
Staff who hold the vendor's secret can still open a stall on a device that no file names (803).

## What `--lost-stall` says about a device

The strict rule, that only `--lost-device` exempts a till, makes the released instructions for a lost sole till fail. So the option keeps that meaning in the command that needs the answer,
which records it as a lost device, and a recorded `lost_stall` row alone exempts nobody. For the same reason it still excuses the one missing vendor whose stall no input names. Both are inferences,
and both are printed. Requiring `--lost-device` and `--lost-vendor` always would be safer, at the cost of a changed procedure.

## A replacement's secret

A `reissue` that was killed after its write lost the secret if the list was redacted. Printing first would allow a ticket that no list has, and storing the secret defeats the redaction.
The seed is now a hash of the issuer's signature over the lost ticket and the value. Ed25519 signatures are deterministic, and this one is never published, so `--reprint` can derive it again.
