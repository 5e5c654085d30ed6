# Bug 1213: an id that read `never_ordered` can be paid with another ticket (open)

- **Found by** a developer, a model, while fixing [bug 1210](bug-1210-paid-id-reads-never-ordered.md).
- **Symptom.** A stall closes a ticket after 256 rejections, and a further purchase with it reads `failed`. Another device of the key then sends the same id with another
  ticket, and it is paid, once. The first device still reads `failed`.
- **Why it is open.** The stall records nothing of a closed ticket's requests, or one ticket could fill its index. A result that changed later would make two
  receipts of an honest quorum conflict. The device could instead show this result as withdrawn, but the result does not say whether the stall is dissolved.
- **Test.** `purchase_that_reads_never_ordered_is_not_paid_with_another_ticket`, which is expected to fail.
