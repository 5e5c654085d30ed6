# Bug 3500: a site's report omits why a payment is unfinished

- **Found by** a developer, a model, in the report of the full-size run.
- **Symptom.** 80 payments were "accepted and never final". The report did not say whether they were still pending, or had ended with a reason.
- **Cause.** The audit read each of them from its node, and kept only the fact that the node held it.
- **Fix.** The list gives the node's last state and reason. The counts are unchanged.
- **Test.** `unfinished_purchase_is_reported_with_its_last_state`.
