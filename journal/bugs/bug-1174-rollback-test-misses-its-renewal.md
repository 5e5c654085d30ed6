# Bug 1174: a test of a stall's renewal caused none on one seed

- **Found by** `customers_follow_a_renewal_of_the_staff_and_its_statement_verifies`, when other changes redrew its seeded run.
- **Symptom.** Two of five tills were rolled back, and voted again under their old ids without a renewal, on 1 of 12 seeds. No promise was violated.
- **Probable cause.** The test, not the product. A renewal needs an event that only the lost stores held, and at 5 purchases/s the group can be idle in the 0.25 s for which the tills are cut off.
- **Fix.** `lose_stores` makes each node sign an event while it is cut off, and asserts that. The test runs 12 seeds instead of 3.
