# Giving value back to a ticket

## Problem

A holder signs a range of a ticket's offsets over to one stall, and never signs it for another. So a purchase that was
rejected, cut off by a dissolution or refunded kept its value off the ticket: after a failed 30.00 purchase, a 50.00 ticket
that had paid 5.00 could not pay 40.00. The signature exists and anyone at the stall can read it, so signing the same
offsets again makes a valid double-draw proof against an honest holder.

Only the chosen option was built. The others were argued.

## Options

| Option | Finding |
| --- | --- |
| Sign the same offsets again, and answer a proof with the stall's certificate | The answer is a certificate chain of several kB, and a payload holds 2 kB, so no other stall could lift the block. Honest devices would also build the proof by themselves: one that left the stall before a refund still holds the old draw. |
| The same, and the new draw declares which old one it replaces | A cheat declares it always, and no overlap is a proof any more. |
| A receipt of the rejection as the evidence | It frames the vendor. The holder repeats the purchase, which has the same Ed25519 signature, and then shows the receipt of the first attempt. |
| The vendor signs a credit note | It needs one particular device present, and another stall cannot tell a real vendor's note from a fake stall's. |
| **New offsets beyond the value, and a ledger that never credits below its last draw** | No overlap exists, so nobody can accuse the holder, and no signature format changes. Any statement of the stall is the evidence. |

The price: a modified client can sign offsets beyond the value without any return, and no two draws then prove it. Offsets
end at four times the value, so it gains three times the value before it must overlap. Settlement still shows the overdraft,
and the issuer can block the ticket. A limit of twice the value would strand an honest holder after one full refund and one
lapse. The worst-case loss is the same either way, because no group lets a ticket hold more than its value there.

A refund moves back to the ticket in the ledger, not by a later entry of the holder. The holder is usually out of range by
then, and settlement must pay the refund with the ticket whether or not the holder ever hears of it.

## The draw limit

It limited a ticket's total at one stall, so the fourth 12.00 meal failed under a limit of 40.00. A limit per visit or per
hour only looks stricter than one per payment: a cheat leaves and joins again, or waits. With no contact between stalls,
whatever an honest holder can spend at one stall a cheat can spend at each. So the limit is per payment, and the ticket's
value sets the loss: 1,450.00 instead of 1,150.00 for 50.00 at 30 stalls.

## Lost tickets

Adding the old text to a new device cannot work: the device knows none of the signed offsets, and a stall that has archived
the old account no longer holds them. The issuer reissues the remainder instead. Deriving the new key from the old one would
prevent a second reissue, but two values under one key would escape the double-draw check. So the command appends to the
issuer's own ticket file, which `settle` reads anyway.

## Wrong guesses

Extending a pending draw seemed harmless, because rejections are rare. After an outage of 90 s the oldest queued payment lapsed
just after it was signed, and the 17 behind it were rejected, since each signature covered its offsets. A payment now starts a
new range if the one before it is within 10 s of its deadline.

A joiner seemed to know enough before it signed. It may hold a checkpoint from before another account used its ticket. Its
join is then refused with no record, and the draw could never be given back: a test lost 1.00 that way. The clock query now
names the ticket, and a voter that would refuse it does not answer.
