# Bug 1174: a test of a stall's renewal causes none on one seed

- **Found by** `customers_follow_a_renewal_of_the_staff_and_its_statement_verifies`, when other changes redrew its seeded run. **Still open**, and expected to fail on seed 2 only.
- **Symptom.** Two of five tills are rolled back, and vote again under their old ids within 0.5 s, without a renewal. The run converges without a violation, and its statement verifies.
- **Frequency.** On 1 of seeds 0 to 11 at `843d2123`, and on none with release 0.5.0.
- **Probable cause.** The test, not the product: the tills must sign an event in the 0.25 s for which they are cut off, and at 5 purchases/s the group can be idle then. That was not traced.
- **Next.** Let `lose_stores` submit a request at each node that it cuts off.
