# Bug 2632: an idle group never listed a lost voter that had signed no event

- **Found by** the clients tester, a model, on real processes.
- **Steps.** In a new kitty of three with one member killed, nobody was missing after 75 s.
- **Cause.** Only an event binds a voter to its address. `list_missing_voters` kept an unbound voter present while any member was audible, and nobody pinged it.
- **Fix.** A voter with no ordered event is pinged like a former neighbor, and is missing if it does not answer. That needs no address.
- **Test.** `idle_kitty_lists_a_new_voter_as_missing_exactly_if_it_is_lost`.
- **Cost.** Until its first event, each member that has not heard such a voter for 4 s per voter of the roster pings it.
