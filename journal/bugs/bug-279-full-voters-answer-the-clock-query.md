# Bug 279: voters with full disks pass a purchase's quorum check

- **Found by** a script of a tester of the fix of bug 274, a model.
- **Symptom.** Two disks of four staff fill while the stall is idle. The next purchase, with a timeout of 5 s, applied when space returned 27 s later.
- **Cause.** A voter notices a full disk only at its next commit. It answers the carrier's clock query, and halts on the event that would order
  the purchase. The carrier has sent its event by then, so this is the case that bug 229 leaves open. Halted voters answer no further query.
- **Option not built.** A commit before each answer would detect most full disks. It costs a sync per voter and query, which any customer
  can send, and does not show that the following commits fit.
- **Fix.** Staff devices show the sale as late, and its seller refunds it: see [late-sales.md](../late-sales.md).
- **Test.** `purchase_is_late_if_voters_with_full_disks_answer_its_clock_query`.
