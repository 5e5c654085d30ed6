# Refusing a blocked ticket without a block in the ledger

## Problem

A till refused a listed ticket by ordering its revocation ahead of the draw. That fails once the ledger holds 2,048 blocks (2124), and where the device knows a block only by another
ledger's fingerprint (2123).

## Options

| Option | Finding |
| --- | --- |
| A block that rejects one request and leaves no state | It gives the right reason at once, but is a new ledger rule, which running stalls would not get. |
| Never carry the draw | The customer's value stays held, also that of a valid ticket in the same request. |
| Drop it when the event is built | The till counts it as pending, and after 5 s shows every customer that it is overloaded. |
| Withhold it on arrival, and carry it once the block clock has passed its deadline (chosen) | The clock never decreases, so the ledger is certain to reject it. An idle stall orders one block to advance the clock. |

Within 256 blocks of the limit, unordered blocks could fill the ledger between the check and the execution. The draw then waits until its own block has executed, and the customer's
retry brings it again.

## Failed attempt

The first version dropped a request that became withheld while it was queued, but left it pending at the till, which then ignored its retries. One of 2,048 purchases had no result
after 20 s. The till now forgets such a request.
