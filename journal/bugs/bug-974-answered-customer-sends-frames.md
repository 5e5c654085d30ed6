# Bug 974: a customer with nothing unanswered sends frames

- **Found by** the device simulation, seed 88107457 at `49c752d`.
- **Symptom.** A customer without a ledger sends a frame 28 s after its last result. Its clock had been set forward, and it had been suspended.
- **Open,** and not traced. `customer_without_an_unanswered_request_is_silent` pins the seed, and is expected to fail.
