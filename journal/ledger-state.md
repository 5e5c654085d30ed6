# What the snapshot and the log hold

## Problem

A returning member has 64 kB of airtime for its certificates and snapshot, also in a stall with 3,000 former customers.
Six hours at peak (3.24 million records and an estimated 2,900 epochs) must fit in 100 MB. Yet a statement must prove every
credit and debit by signatures that a captured roster cannot make, and each costs 64 bytes.

Figures marked "estimate" are arithmetic; those options were not built. The others come from the ledger's tests and from
`cargo bench -p huddle-ledger` and `-p huddle-settlement`, on a shared 32-core AMD EPYC at a load average of about 20.

## Options

| Subject | Rejected | Chosen |
| --- | --- | --- |
| Deposits | A signature and a used id per deposit: 75 bytes each, unbounded (estimate) | The issuer signs a running total per series |
| Draws | A signature per payment: 1 million checks, 42 s of one core, per settlement (estimate) | Consecutive draws extend one range. 2,000 statements with 1 million payments in 200,000 visits (228 MB of JSON) settle in 15.9, 14.3 and 16.1 s on 2 threads. The time grows with visits, not payments. |
| Former customers | All in the snapshot: 1.1 MB at 3,000 (estimate) | Archived as log records, leaving two 5-byte fingerprints and an id each: at most 83,168 bytes |
| Archive transport | Segments as a new kind of blob, with their own storage and requests | Each record holds its own Merkle path, so fetching one's own entries and backfill already deliver it |
| Certificates | Exactly a quorum: 6.3 kB at 80 (estimate), but one signer outside an old roster of equal size prevents a skip | Late signatures are kept: 7,999 bytes |
| Skipping epochs | More than a third of the trusted roster. It is safe under the same bound, but a third of former members could then forge any state. | A quorum of the trusted roster |
| Record time | The previous block's time, which after an idle period is the time of the previous payment | The later of that and the event's timestamp, about 2 bytes |
| Merkle tree | `ckb-merkle-mountain-range`, not tried: the snapshot needs only peaks, and the store only upper nodes by level and index | About 120 lines, tested against the recursive definition |
| Refund cap | In execution: needs the original's proof and a map that grows with refunds | In the refunder's node, which is the only party that the cap protects |

## Results and misses

The refund cap and the stall's snapshot were changed later: see [festival-money.md](festival-money.md).

- Execution takes 607, 543 and 553 ns per transfer, Merkle append included.
- The log averages 12.8 bytes per record (41.5 MB for six hours). The goal was 12; the record time is the excess.
- 80 funded accounts after six hours make a snapshot of 20,423 bytes, 28.4 kB with its certificate. The goal was 20 kB.
  Keys and signatures are over 80% of it.
- The stall's 83 kB exceeds 64 kB. About half is fingerprints. A sparse Merkle tree would remove them, but each join would
  then need a non-membership proof from a member that holds the whole archive.

## Wrong guesses

- At first any account could submit any deposit. A payee could then copy a deposit out of the log after the issuer saw it
  rejected, and apply it later. Series 0 is now accepted only from the issuer's account.
- A property test showed that JSON with a repeated map key verified with one entry silently dropped. Such files are now
  refused. The failing case was persisted during a mutation run and made every later mutant look caught, so that run was
  repeated.
