# Bug 2832: an absent voter's old events admitted an absent member

- **Found by** the second kitty tester, a model, on real processes. Four present voters of five stopped ordering.
- **Cause.** The `Resume` and the old events were ordered together after an outage, so the ledger counted the absent voter as heard since the request.
- **Fix.** [Probes](../quorum-probes.md) closed it for a joiner. Their exemption for current nodes had the same fault, and now needs ordering that continues 3 s after the node's return.
- **Test.** `old_events_of_an_absent_voter_admit_no_absent_member`. With the first exemption, all 6 seeds of the suspended member stalled.
