# Bug 211: a lost response led to a second payment

Found by the wallet tester, a model. A corrected form said "use a new id", and a new form paid again or blamed the balance.

## Cause

Only an unchanged form knew of its first attempt.

## Fix

`attempts.js` asks the node for a like submission that is pending, or recent and never acknowledged to this browser. Storing the unanswered
ids instead was rejected: a restart, the likeliest cause, changes the port and so empties the storage. With acknowledged ids, empty storage
costs a question and not a payment. The question is a checkbox, so pressing Send again cannot answer it. Each form makes three or more extra
local requests.

## Tests

`retries.test.js`.
