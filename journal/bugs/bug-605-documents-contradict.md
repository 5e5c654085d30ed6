# Bug 605: documents and help texts contradicted each other

- **Found by** the tester that listed the promises, a model, in 17 places.
- **Symptom.** For example, `create --help` called the draw limit a total per ticket, the architecture let every member vote, and exit
  status 3 meant "no effect" although `settle` writes its files. The node of release 0.2.0 also reported version 0.1.0.
- **Cause.** A change updated the protocol's page, but not the summaries and help texts that repeat it.
- **Fix.** The stale texts now follow the code. The architecture says that thresholds count voters, and that too many lost stores stop a group.
- **Not fixed by text.** A flood can still [stop a group](bug-429-floods-stop-the-group.md), and cheats can
  [delay a catch-up](bug-426-cheats-block-catch-up.md). Those bugs stay open, with their tests.
- **Test.** None compares prose with code.
