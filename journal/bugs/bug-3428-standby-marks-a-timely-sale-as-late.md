# Bug 3428: a standby marks a timely sale as late (open)

- **Found by** the device simulation's check of late marks by true time, in seed 510059504. It was the only such failure in 11,000 seeds.
- **Symptom.** A staff device without a vote shows a price code. The customer submits its purchase with a timeout of 5 s, is killed 0.2 s later, and restarts after 1.1 s. The sale is final
  1.8 s after the submission, and the seller marks it as late and due for an automatic refund.
- **Cause.** Not traced. The seller is no voter, so it is not that of bug 3427. Staff see the mark before any refund, and can accept the sale.
- **Test.** None. The seed shows it at `9cee47c3`, and a later change of the protocol has redrawn it.
