# Bug 950: forged addresses made every peer a suspect

**Found by** `invalid_events_under_the_addresses_of_members_delay_no_payment`, when format version 5 changed its seeded run. **Fixed** for invalid events.

**How it showed.** One invalid event under each member's address delayed payments by up to 4 s. Release 0.4.1 had the same weakness, and passed on the test's only seed.

**Cause.** Each invalid event made its address a suspect, so a node used almost no repair symbols. A suspect regains trust when its symbols match verified events,
but at 20% loss a node that only pulls can fall behind and verify none. It then needed a checkpoint, and the replay of its buffered frames repeated the penalties.

**Fix.** An invalid event adds no suspect while a third of the voter count of peers have failed within 10 s. A sender that can fill that limit can forge addresses,
and could already send under a trusted one.

| Build | Seeds with a payment over 2 s | Slowest payment |
| --- | --- | --- |
| Release 0.4.1 | 11 of 32 | 4.7 s |
| Version 5 before the fix | 6 of 16 | 4.0 s |
| The limit only for unrequested events | 2 of 16 | 3.4 s |
| No limit, but suspects' answers count as plausible once two thirds are suspects | 2 of 8 | 2.9 s |
| The fix | 0 of 32 | 1.0 s |
| Version 5 without the attack | 0 of 16 | 1.2 s |

**Test.** The same test, now on seeds 1 to 16.

**What remains.** Wrong repair symbols have no such limit, because the decoder must exclude each of their senders. Under forged addresses they can probably make
every peer a suspect too. That is from reading, and was not run.
