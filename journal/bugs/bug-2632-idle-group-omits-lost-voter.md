# Bug 2632: an idle group never lists a lost voter that has signed no event

- **Found by** the clients tester, a model, on real processes. It is open, with no test, and no fix has been tried.
- **Steps.** In a new kitty of three with one member killed, nobody is missing after 75 s.
- **Cause,** by reading. `list_missing_voters` keeps a voter with no bound neighbor present while any member is audible.
- **Proposed fix.** Bind a voter's address at its join.
