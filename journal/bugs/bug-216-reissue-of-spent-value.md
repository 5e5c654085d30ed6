# Bug 216: `issuer reissue` issued value that was spent

- **Found by** the proofs and stalls testers, both models.
- **Symptom.** A spent ticket was replaced in full, with status 0.
- **Cause.** The stall's only file lacked the archived account that had spent it.
- **Fix.** `compute_remainder` refuses if the ticket's fingerprint is among the credentials of a missing account, in any history
  of any group of the issuer. A first fix refused on every incomplete statement. That let another issuer's file block all
  replacements, and missed unregistered stalls.
- **Test.** `remainder_is_refused_exactly_for_the_tickets_of_missing_accounts`.
