# Bug 2146: one customer can expire the displayed price codes

- **Found by** the tester of guards, a model.
- **Symptom.** After 4,224 payments of 0.01 with made-up `price:` references, a displayed code is rejected as `price_code_expired`. No money is lost, and a new code works.
- **Cause.** The ledger remembers 4,096 paid codes, and cannot tell whether staff made a reference.
- **Fix.** No ledger rule is needed, because a voter chooses what it carries. The salt of a reference ends with a MAC of the staff. While the ledger is over half full, a voter carries a reference without it only for a payer with fewer than 16 purchases. `buy` also refuses such a reference with the printed code, so that a mistake fails at once.
- **Rejected.** Refusing every reference without the MAC stops staff on release 0.5.0. Refusing them all beyond a threshold lets one payer stop those staff for eleven minutes. A limit per payer without the MAC refuses regular customers at a busy stall.
- **Test.** `references_that_a_payer_makes_up_expire_no_displayed_price_code`, in the engine's tests, with one voter and with four.
- **Cost.** A reference has 20 random bits instead of 32, which each device counts up. During such a flood, or beyond three paid codes per second, a regular customer's payment of a code from release 0.5.0 lapses. A flood from dozens of tickets, or at a till on release 0.5.0, still expires codes, and `made_up_references_that_voters_carry_expire_no_displayed_price_code` is expected to fail. By reading, a member's withheld `pay` has no deadline, so it holds that member's later entries until the ledger has room.
