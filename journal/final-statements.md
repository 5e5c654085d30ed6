# When the operator's files are complete

`settle` and `reissue` took any statement of a vendor's staff as its last, any ticket with the issuer's signature as sold, and one predecessor per stall as
all of a vendor's stalls. Bugs 285, 288, 701 and 801 to 804 each gave a wrong amount with exit status 0, or a refusal with no way out. The options below
were compared by argument and against the earlier reproduction scripts.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which stalls exist | The union of the signed genesis records in the vendor's statements, of `previous_group` and of the ledgers' lists | Bare ids in the statement: a typing error or another vendor's stall would count. |
| Whose file it is | The vendor's, if the vendor's key signed it | The exporter's role: the state holds only the last one (701). |
| An open stall | Paid and named, with exit status 3 | Status 0 with a notice: a script cannot tell an interim run from a final one. |
| An open archive | Named, with status 0 if its staff saved the file | Status 3: an archive cannot be closed, and the fixtures of earlier releases stopped settling as they did. That was the first version. |
| A stall opened after the last export | Provisional leftovers, and `--ended-at` | Status 3 without that option: it fails every correct one-day settlement. Comparing vendors' times: vendors close hours apart. |
| A fresh statement for `reissue` | It shows the block, or is closed | An age limit alone: a statement misses the sale one second after it. |
| A closed statement for `reissue` | It shows the block, or its vendor exported it in the last hour | Any closed one, as first built: yesterday's closing statement then hid all of today's stall. A closed stall cannot order a block, so this case needs a clock. |
| The value of an unlisted or blocked ticket | `reserved`, with a `hold` | A new term in the equation, which breaks programs that check it. |
| Where decisions are kept | `huddle-decisions.csv` beside the key, and for `settle` beside the tickets | The state directory: it needs `HOME`, and stays behind when the files move. The working directory: it differs between runs. A column of `tickets.csv`: `issuer block` does not take that file. |

If `settle` does not find the decisions, it fails safe for a lost stall and for a block that any stall has entered: both give status 3. A block that no stall
entered is then missed.

## Costs

- Scripts that settle open stalls now get status 3, and those that reissue before blocking need the new order or `--accept-stale`.
- `--ended-at` and the hour of `reissue` trusted a device's clock, and any former staff. Bugs [971](bugs/bug-971-fast-clock-dates-a-statement.md) and
  [1400](bugs/bug-1400-former-staff-confirm-a-vendor.md) replaced both with an answer from each device that opened a stall. A vendor with only archives answers from its upgraded till, or is declared lost.
