# Bug 931: a seller out of range refunded the rest of a partly refunded late sale

- **Found by** the tester of kitties and late sales, a model. It was in no release.
- **Cause.** It read only the refunds that were final at its own node.
- **Fix.** The automatic refund follows a barrier, and a pending refund of the sale cancels it.
- **Test.** `partial_refund_cancels_the_automatic_one_while_the_seller_is_out_of_range`.
