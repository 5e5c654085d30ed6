# Bug 2652: `collect --idle-timeout 600` never ended

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** Two stalls that stayed in range kept it running.
- **Cause.** Each device is collected again after 10 minutes, which counted as activity.
- **Fix.** Only devices that the run has not finished count.
- **Test.** `repeated_collection_of_a_device_does_not_count_as_activity`.
