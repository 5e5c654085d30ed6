# Bug 2408: two standbys of an idle stall were current with different sales

- **Found by** the tester of suspected faults, a model, on real processes.
- **Cause.** Summaries hold only sequence numbers, so two histories with the same number of events looked equal until the next event.
- **Fix.** In an idle group of up to nine voters, each member without a vote announces the tags of its last events every 10 to 20 s.
- **Test.** `standbys_of_an_idle_or_closed_stall_expose_its_two_histories`. Before the fix, 4 of its 48 cases stayed hidden.
- **Cost.** That message. Idle customers stay silent, so they only answer.
