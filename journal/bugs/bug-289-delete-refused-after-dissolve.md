# Bug 289: `delete` was refused directly after `dissolve`

- **Found by** the operator tester, a model, as a lead.
- **Symptom.** `group_active` in 10 of 10 runs with four voters, and in none of 10 with one. Nothing was lost, and a later attempt succeeded.
- **Cause.** `dissolve` returns once its entry is final. The voters sign the closing certificate after that, so the node must still refuse.
- **Fix.** If the log ends with a dissolution, the command waits up to 30 s for the phase `dissolved`. Callers of the API wait for that phase themselves.
- **Test.** `group_is_deleted_directly_after_its_dissolution`.
- **Cost.** Up to three more local requests per `delete`.
