# Bug 2105: `delete` removed the only copy of a stall's sales

- **Found by** the tester of suspected losses, a model.
- **Symptom.** A successor dissolved its stall and ran `delete --discard-records`. No statement existed, and the vendor was owed 0.00 of 30.00.
- **Cause.** A copy is confirmed once no member lacks it, which says nothing about the operator.
- **Fix.** Staff delete a stall only if a [saved statement](../saved-statements.md) holds its last sale and refund. That also closes bug 1062 for stalls.
- **Cost.** Each staff device saves a statement before `delete`, or passes `--discard-last-copy`.
- **Test.** `successor_does_not_delete_sales_without_a_saved_statement`, `standby_does_not_delete_sales_that_its_keeper_has_lost` and `staff_delete_a_stall_once_a_saved_statement_holds_its_last_sale_and_refund`.
