# Bug 2930: a founder with a top-up pays commission on a refunded sale

- **Found by** the tester of the later fixes to settlement, a model, on real processes. It is open, with no test, and no fix has been tried.
- **Steps.** In a registered stall whose members have paid each other, the founder got 56.00 instead of 59.00. 0.5.0 pays that.
- **Cause,** by reading. `iter_registered_takings` counts refunds as spending.
- **Proposed fix.** Separate refunds from the founder's other payments.
