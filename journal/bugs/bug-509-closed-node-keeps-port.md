# Bug 509: a closed node kept its UDP port

- **Found by** the clients tester, a model.
- **Symptom.** `stopNode` and then `openUdp` failed with "Address already in use" until the old handles were collected.
- **Cause.** Closing only set a flag. The descriptor lived as long as any handle.
- **Fix.** Closing a transport drops its sockets.
- **Test.** `closing_releases_the_socket_while_handles_exist`.
