# Bug 3080: a customer's receipts took over 1 GB of memory

- **Found by** the tester of limits, a model: 730 MB at 38,000 purchases, and 2.1 GB after a restart at 40,000. A phone has 200 MB.
- **Cause.** Each receipt in memory had its own copy of the stall's genesis, of the certificate chain, and of the shares, each of which answers several
  purchases. A start decoded both files whole before it compared them, and so held three copies of each row. Two indices allocated a B-tree node of
  eleven elements per purchase.
- **Fix.** `StoredReceipt` has the encoding of `SaleReceipt`, and shares those parts. A start interns each row as it decodes it, and drops an exported
  row that the primary file has too. The two indices hold vectors.
- **Test.** `store_holds_each_common_part_once_also_after_a_restart_with_either_file` and `encoding_is_that_of_a_sale_receipt`.

One real customer made 37,365 purchases at a stall of six voters, 32 at a time, with memos of 60 characters. Both builds then started on copies of its files.
Each figure is one run, on a machine with a load average of about 200.

| Start | Peak resident set before | After | CPU time before | After |
| --- | --- | --- | --- | --- |
| With both files | 1,299 MB | 156 MB | 5.1 s | 3.4 s |
| On another device, from the export alone | 1,776 MB | 378 MB | 9.1 s | 4.7 s |

Without a restart, a new customer had 159 MB after 11,000 purchases before the fix, and 54 MB after it.

A first start after a move then still built the tables twice, and buffered all rows for one transaction. It now writes the receipts 1,024 at a time, after all other rows.
With 20,160 purchases of the same kind, in three alternating runs, its peak fell from 208 to 209 MB to 115 MB. A start with both files took 94 and 93 MB.

**Open.** Memory still grows, by 2.8 kB per purchase and 3.7 after a restart, and purchases that are made one at a time have no shares in common. `memory_of_a_customer_does_not_grow_with_its_purchases` is expected to fail. Each row on disk still has the whole chain, which release 0.5.0 must be able to read: each file had 177 MB.
Reading receipts from the file on demand would still leave each purchase's record, request and indices. It was not built, because each change of a purchase rewrites its row from memory, also while
the file is unavailable.
