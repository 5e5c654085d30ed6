# Blocks, known stalls and their ends in the device store

## Problem

Twelve bugs had two causes. Facts of the device were copied into engines, kept in the data directory, or inferred from a running engine, so a restore, a deletion or a full
disk changed them (2120, 2121, 2125, 2126, 2128). And the store's memory could differ from its file (2132 to 2135).

The device simulation had no disk fault but crashes, and never blocked a ticket. With full disks, failed and slow syncs, small quotas and blocks, 300 seeds on the code of 0.5.0 gave
3 violations of `attestation`, 2 of `blocks` and 13 of `takings`. Those steps are drawn only from seed 10^12 on, so that the earlier seeds keep their runs.

## Options

| Question | Option | Finding |
| --- | --- | --- |
| After a failed sync | Refuse commits until a restart, as group stores do | Simple, but one transient error would stop a customer's purchases. |
| | Add the inverse of the failed rows to the next write (chosen) | It needs one read per row. A second attempt removes the first one in its own transaction. |
| Attesting | Flush the queued rows first | A full disk would then fail every statement, also one that attests only durable rows. |
| | Show a row only once it is durable (chosen) | The proof carrier still gives running stalls a block that could not be written. |
| A stall's row | Before its store is installed | A crash would leave a known stall that no statement can ever cover. |
| | Between the installation and the engine's start (chosen) | A failure removes the new store, and a restart writes the row before it starts the stall. |
| Reading at each use | Under the store's one lock | An engine would wait for a customer's sync. |
| | A second lock for the tables (chosen) | It is never held during a write. |
| New rows | A second table of the same file | Release 0.5.0 would report an unknown variant as corruption, and advise replacing the tickets. |

Rows that another file holds too, such as a stall's end, stay visible after a failed write, and the maintenance retries them every 30 s.

## Wrong guess

A deleted store cannot stand for a closed stall, as one report suggested: a restore removes stores too, and that standby must fail over again.
