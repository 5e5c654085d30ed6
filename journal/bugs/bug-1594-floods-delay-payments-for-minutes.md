# Bug 1594: floods delay payments longer since the fix of bug 1750

- **Found by** the scenarios, on three new seeds.
- **Cause.** [That fix](bug-1750-stream-stops-after-a-surge.md) exempts the `Sync` class from a node's limit while it has marked no flooder.
- **Failed fix.** Without the exemption `flood` is as before, but `a_renewal_of_many_voters_ends_within_its_stated_time` fails, and the arrivals' p99 in `failure_at_peak` rises from 6.0 to 12 s.
  Ending the exemption for good at a node's first mark left `flood` at the same 76 s, so lapsed marks are not the cause.
- **Fix.** Turns waited behind the symbols in their own node's transport. [An estimate of that queue](../transport-queue.md) replaces the limit and its exemption. That file has the costs.
- **Tests.** `flood_by_a_third_of_the_voters_delays_payments_by_under_40_s`, `queued_airtime_delays_every_class_but_turns` and those of `transport_queue`.

| Worst of simulated seeds 27182001 to 27182003, s | 206cd8ce | Before 06c13f57 | 0f882d9f | That without the exemption |
| --- | --- | --- | --- | --- |
| `flood`, p99 | 19 | 21 | 76 | 20 |
| `dishonest`, p99 | 3.8 | 2.7, and one seed did not converge | 221, and one did not converge | 27 |
| `mass_return`, backlog | 21 | 21 | 30 | 29 |

So the rest of 06c13f57 or a later commit lengthened `mass_return`'s backlog, and perhaps `dishonest`'s tail. Neither is traced.

`flood_by_a_third_of_the_voters_delays_payments_by_under_10_s` has the scenario's limit, and is expected to fail. Its first seed had a p99 of 17.6 s.
