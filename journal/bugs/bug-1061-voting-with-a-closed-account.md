# Bug 1061: a voter with a closed account showed `voting`

- **Found by** the device simulation, seed 77004711 of release 0.5.0.
- **Symptom.** A till left, and joined again with a used invite. Until its removal it showed `voting`, while each call got `not_member`.
- **Cause.** The rejoin ended the request to leave, and its refusal did not restore that.
- **Fix.** A voter whose account is closed shows `leaving`.
- **The simulation was wrong too.** It ignored that the till had refused `dissolve`, and never asked the till's successor. It now asks each voter until one accepts.
- **Test.** `voter_whose_leave_is_signed_is_not_voting_after_a_refused_rejoin`.
