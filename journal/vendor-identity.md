# Vendor identity

## Problem

A stall was any group that named the operator as its issuer, and its takings were the balance of the founder's key.

- Anyone could found "Tacos", and a customer could not tell.
- With the founder's phone dead, a second till's refund failed: the payment was not to its account. The payout went to a
  key that nobody held any more.
- The wallet could not make a stall at all, because that needed the issuer's key as a command-line option.

## Who holds the vendor's authority

| Option | Finding |
| --- | --- |
| The operator signs the till's public key | Needs a visit to the operator for every new or replaced phone, which is the case to solve. |
| A chain of delegations from the vendor to each phone | Each link adds 96 bytes to a stall's code, which is already about 350 bytes. A delegate can open stalls just as the vendor can, so the chain protects nothing. |
| A bearer key, passed to staff in their invite (chosen) | One scan opens a stall and one call reopens it. The genesis record grows by 162 bytes, or 194 when reopened. |

A leaked key lets its holder open stalls under the name, whose takings go to the vendor.

## Refunds by any staff phone

| Option | Finding |
| --- | --- |
| All staff sign as the takings account | They would share one nonce sequence, and two phones that refund at once would conflict. |
| Debit the takings directly from the staff member's entry | Every reader of the log would have to know that a transfer's payer is sometimes not debited. |
| A `RefundFunded` record moves the amount from the takings to the signer (chosen) | The refund stays an ordinary transfer, as a draw's payment does with `Funded`. |

The audit needed no change: refunds never exceed the payments received, so the takings never fall below what their key signed for.

The takings of a vendor's stall accept no other debit. Otherwise whoever found the till could pay them to a customer
account of their own.

## Settlement

The first design counted every stall with a vendor proof as registered. That removed the bound on the operator's loss,
since a vendor can open any number of stalls and draw its own ticket in each. Value that two stalls of one vendor drew is
now paid once.

A reopened stall names its predecessor, at 32 bytes. Without that, a forgotten statement would have turned the vendor's
takings into the customers' leftovers without any message.

## Order numbers

A number chosen by the till could be copied into any payment's memo, and two tills would collide. The number is therefore
derived from the log position, which exists only once the payment is final. A price code carries a random reference only
so that the phone that shows it recognizes its own payment among several of the same amount.

## Who votes

When every invited phone voted, adding a second phone made a stall less available: both had to stay in range. Staff now
ask for a vote only once there are four of them.

## The last host

Refusing `leave` in the client was the first plan. It misses two hosts that leave at once and a host that is expelled, and
it breaks scripts that call `leave`. The ledger appoints a successor instead, and the wallet asks the last host to choose one.
