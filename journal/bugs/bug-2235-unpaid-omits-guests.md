# Bug 2235: `unpaid.csv` omitted guests

- **Found by** the reports tester, a model, in release 0.5.0.
- **Symptom.** A split with a guest listed only the member's share.
- **Cause.** Only open requests were listed, and a guest has no account to ask.
- **Fix.** Guests' shares are rows with an empty `debtor_key`.
- **Test.** `share_of_a_guest_is_listed_as_unpaid`.
- **Cost.** None.
