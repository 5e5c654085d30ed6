# Bug 404: a quorum stalls after a one-way outage

**Found by** the membership tester, a model.

**How it showed.** One of four voters heard the others for 100 s without being heard. Once it was needed, nothing became final.

**Cause.** It created events for every election that it followed, so its chain outgrew the 1,024 events that any node admits.

**Fix.** A voter with 128 unordered events that the others do not cite creates no more, until they have waited for a block. That wait grows with the
chain. Its retries to have its entries carried are shorter, and so more frequent. No ordering rule changed.

**Tests.** `huddle-bench/tests/recovery/one_way.rs`. On 12 seeds, with outages of 150 s and of 30 minutes, the voter held at most 158 live events, and payments were
final 3.2 to 7.5 s after the outage.

**Rejected.** A fixed limit stops a voter that a long election needs. Continuing whenever no block has come fails in a quiet group, where the voter's own
payload makes every pause look like a stall.

**Cost.** A chain that release 0.2.0 has already grown beyond 1,024 events still needs a quorum of the others for its `Resume`.
