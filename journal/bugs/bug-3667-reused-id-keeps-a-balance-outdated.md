# Bug 3667: an id that was used again kept a balance from being current

- **Found by** the device simulation, in seed 540021980.
- **Symptom.** A purchase is withdrawn at one stall, and its id is signed at the vendor's other one, which is then lost. The balance at the first is never current, although that stall answers.
- **Cause.** An id at both stalls was taken for a purchase that had moved.
- **Fix.** The first stall's record says whether it has moved.
- **Test.** `balance_is_current_while_a_withdrawn_id_is_unanswered_at_another_stall`.
