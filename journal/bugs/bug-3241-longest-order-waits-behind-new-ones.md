# Bug 3241: the member that lacks most waits behind every new requester

- **Found by** a model, in traces of `mass_return` and of [bug 3240](bug-3240-stream-starves-on-a-fast-channel.md).
- **Symptom.** In `mass_return`, several of the first returners waited up to 17 s for one blob of 15 kB, while their server sent the blobs of later ones. Their attempts then failed, and
  the backlog took 39 s. On a fast channel, a member waited over 12 s for 3.5 kB of signatures.
- **Cause (from the code; the counters were not traced).** A server prefers the requesters whose service is below 64 KiB. A shared symbol is charged in full to each order that lists it,
  so the longest order passes that limit first. Since the fix of [bug 1620](bug-1620-one-flooder-starves-strict-syncs.md), the blobs that a server drops for a newer checkpoint are charged too.
- **Attempt.** The sharers divide a symbol's charge. On seeds 1 and 2 of a shortened `mass_return`, the slowest arrival went from 26 and 20 s to 17 and 21 s, and the backlog from 20 and 24 s
  to 24 and 26 s.
- **Second attempt.** The sharers also divide the charge for a dropped blob. In a shortened `pocketed` the slowest arrival went from 23.8, 8.4 and 10.2 s to 10.9, 11.1 and 8.9 s. But flooders share blobs too, and stay urgent
  for longer: beside nine of them, newcomers took 11.8, 9.7, 6.9 and 9.1 s against 3.9, 4.0, 5.7 and 3.8 s. Preferring orders of under 16 symbols changed nothing.
- **Next.** Divide the charge only among the requesters that keep to their budget of requests.
- **Status.** Open. `shared_symbols_do_not_put_the_oldest_order_behind_new_ones` is expected to fail.
