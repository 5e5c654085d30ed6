# Bug 3040: a server counts symbols that do not add up with its own

- **Found by** a model, in traces of [bug 1620](bug-1620-one-flooder-starves-strict-syncs.md).
- **Symptom.** On seed 77003053 a member reported 25 symbols of a state for 9 s. Its server sent about one more per request, and the run did not converge.
- **Cause.** A request lists one count per signer and symbol size, and the server took the highest. Those 25 were signed by another server. From the code, the same happens when contention changes the packet limit between two orders of a blob.
- **Fix.** The server takes the lowest count. A blob keeps the size of its first symbol, also an overheard one. The symbols of several signers decode together, unless that yields other bytes.
- **Tests.** `symbols_of_two_signers_add_up`, `blob_keeps_the_size_of_its_symbols_when_the_packet_limit_changes`. The lowest count has none of its own.
- **Cost.** A stale low count makes a server send symbols that the member does not need.
