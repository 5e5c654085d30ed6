# Bug 1300: a refused rejoin returned to `left` with no reason

- **Found by** a tester, a model.
- **Symptom.** A former host, former staff or a customer joins with an invite that another key has used. The phase returns to what it was, and only the log file says why. A former member that had no role reopens its account with any invite.
- **Cause.** A refused newcomer halts with `join_rejected`. A known account must stay readable, so the node dropped the request and recorded nothing.
- **Fix.** The store keeps the reason until the next join or leave, and the status has it as `join_refusal`. `huddle join` fails with it, and the wallet shows a notice.
- **Test.** `former_host_reads_why_its_rejoin_with_a_used_invite_is_refused`.
