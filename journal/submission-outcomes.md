# Only the log gives a result

## Problem

A store reported `failed` on its own when it believed that no other store of its key could have executed the id. It inferred that from counters, ticket
files and a marker for imported keys. A new device and a first visit give the same inputs, so each fix moved the error (bugs 133, 134, 717, 730).

## Decision

A result is an entry in the log, or the absence of one from a log that has ended. A store adds only a fact about itself: it has *withdrawn* the request.
[The protocol page](../docs/protocol/recovery.md#submissions) has the rules.

| Option | Why not |
| --- | --- |
| Keep local failures, with more evidence | The two histories are indistinguishable offline. |
| A fifth state, `withdrawn` | Clients that treat every state but `pending` as final would give the old wrong answer. |
| Order every `Void` as soon as possible | A customer who never returns would send forever. Many purchases lapse exactly when a stall is overloaded. |
| Order a `Void` only with the account's next entry | A member in range whose payee is unknown would get no result until its next payment, and a script that retries until one would never end. |
| **At once if a voter is audible and the request has not lapsed; otherwise with the next entry** | Chosen. |

The counters remain, but only as a reason to wait for history before a refusal. A wrong reading now costs a withdrawal that later reads `applied`, and no wrong result.

The withdrawn tags stay in the state directory. Without them, a customer who saw "Not sent", paid cash and lost the store would pay again by repeating the id.

## Costs

- With `--id`, a purchase that lapses out of range exits with 4 and not 3, and has no result until the account's next entry there.
- A refusal in range takes one more ordering delay and one log entry. Most refusals are still errors of the call, and take neither.
- A run with a `Void` cannot be abridged. The airtime of that was not measured.

## Wrong guesses

- The first condition for an immediate `Void` also required a current node that had not stalled in the last 3 s. Three tests then withdrew a second attempt
  with the stall in range. A `Void` needs no freshness, because the entry digest already orders it against other stores.
- The first rule refused a withdrawn id at the vendor's other stalls until the history was complete. That broke the documented way out of a dead stall: leave
  it, and repeat the purchase. Leaving now frees the id, unless a counter or the ledger shows another store.
- Withdrawing every join and leave of a backup would have deleted more code. But a newcomer that moves its data would lose its join, and a store without
  an account or a join needs further states. Only a request that the history may supersede is withdrawn (bug 153).
