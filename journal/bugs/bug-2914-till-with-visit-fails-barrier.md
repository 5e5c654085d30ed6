# Bug 2914: a till that once paid its own stall never passes a barrier

- **Found by** the tester of the fixes to retries, a model, on real processes. It is open, with no test, and no fix has been tried.
- **Steps.** A customer joins as staff and becomes the sole till. `wake` exits with 4, and reads wait 3 s. With four voters, one absent voter suffices. 0.5.0 passes.
- **Cause,** by reading. `wait_for_requested_barrier` requires `refresh_visit`, and the device does not answer itself.
- **Proposed fix.** Read the visit's refunds from the own store.
