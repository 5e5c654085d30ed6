# Bug 2320: a withdrawal kept a paid share without saying so

- **Found by** the browser tester, a model; the kitty tester, a model, confirmed it through the command line.
- **Symptom.** Ann corrected an expense by withdrawing it, and Ben bore 45.00 instead of 20.00.
- **Cause.** A payment is its payer's entry, which a withdrawal cannot reverse, and nothing named it.
- **Fix.** The commands and the wallet's form name the paid shares and the refund. The payer's wallet lists the withdrawal.
- **Test.** `history_and_cancellations_state_what_happened`.
- **Cost.** None. An automatic refund would spend the author's funds unasked.
