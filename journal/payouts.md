# Nightly payouts and gate sales

A settlement is cumulative, so an operator who paid two nights' `payouts.csv` paid the first day twice. The options were compared by argument; the oracles are seeded tests.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a batch pays | The entitlement less the total paid | Less the previous entitlement: 100, 60, 100 pays 140. |
| The command | `payout`, with status 0 for open stalls | An option of `settle`, whose status 3 on each night would hide real failures. |
| The journal | One atomic file per batch, with a hash chain | One appended file: a torn tail needs its own recovery. |
| A repeated run | No new file, and "Nothing new to pay" | Writing the same batch to a new `--output`: on a night without sales that looks like a second payment. |
| A mistyped journal path | Refused without `--new-journal` | Creating it: all takings are paid again. |
| An omitted `--commission` | The last batch's rate | Zero: it would refund all earlier commission. |
| Files without secrets | A text form of the signed public part, in the same column | Bare key and amount columns: a spreadsheet that rounds an amount would change a leftover. |
| A cashier's old journal | Refused, because each sale erases the previous secret from the batch | Trusting the journal alone: a restored copy sells tickets twice, and a stolen laptop can spend the sold ones. |

Variants of the input files found one silent misread: a column `Commission percent` was carried as text and the default rate applied. Titles now match with spaces,
and any other title with that word is refused.

A cashier can still keep a copy of the batch, and spend a ticket that was sold. That is a cloned ticket, and the journal names its cashier.

