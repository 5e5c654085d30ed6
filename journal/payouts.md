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

## Scale

210,000 tickets, 3,000 stalls and 6 million sales in 1.8 GB of statements, with 20 of 600 blocks in each stall (`cargo bench -p huddle-settlement -- DIRECTORY` writes them).
One run each, at optimization level 2 on 6 threads of a shared AMD EPYC. The load average was about 50 in the first and 130 in the second, so only the CPU times compare.

| `huddle settle` | CPU | Wall | Peak memory |
| --- | --- | --- | --- |
| Before | 1,557 s | 551 s | 26.0 GB |
| After | 930 s | 648 s | 22.7 GB |

- A block is stored as a fingerprint that depends on the stall, so `settle` hashed each ticket for each stall: 630 million hashes. It now tries the keys that the staff attest,
  then those that it has already resolved, and scans the tickets only for a fingerprint that remains.
- Each stall's requests and index are freed once they are restated as accounts, and the ceilings are one flat map. The two were measured only together.
- Memory is still linear, at 3.8 kB per sale, because each sale becomes an account with its own maps. Settling one stall at a time would remove most of that, and is not done.

Issuing 210,000 tickets took 10.5 s and 231 MB on one thread of a release build.
