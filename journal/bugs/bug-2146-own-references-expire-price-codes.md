# Bug 2146: one customer can expire the displayed price codes (open)

- **Found by** the tester of guards, a model.
- **Symptom.** After 4,224 payments of 0.01 with made-up `price:` references, a displayed code is rejected as `price_code_expired`. No money is lost, and a new code works.
- **Cause.** The ledger remembers 4,096 paid codes, and cannot tell whether staff made a reference.
- **Why it is open.** A fix needs a new ledger rule, such as a tag that only staff can compute. A refusal in the customer's own program would not stop a modified one. Neither was built.
- **Test.** `references_that_a_payer_makes_up_expire_no_displayed_price_code`, expected to fail.
