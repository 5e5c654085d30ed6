# Revival in parts

A revival carries the whole account, which grows by about 70 bytes per ticket range and can exceed 150 KB within the documented limits. A payload holds
2,048 bytes. Groups of releases 0.1 and 0.2 already have such accounts in their archives.

| Option | Why not, or why |
| --- | --- |
| Archive only what fits one payload | It changes the state hash, so it can apply only from version 4 on, and helps no existing account. Every regular customer would stay in the snapshot. |
| Allow a larger payload for one revival | It gives an effect to events that had none, so an old journal could replay differently. Gossip also bounds a frame at 32 KiB. |
| A new item with 950 bytes of the record (chosen) | No old journal can hold that item, so every old log and state hash stays as it is, and older groups can use it. Events keep their size. |

Only the last was built. The ledger collects the parts for each carrier separately, so that one voter cannot corrupt another's, and checks the whole
against the segment root like any revival. The parts are not in the snapshot: a checkpoint drops them, and the voter sends them again.

So all parts must be ordered between two checkpoints. Version 4 therefore archives no account above 16 KiB, which takes 9 events. In an older group a larger
account is revived only if its parts fit such an interval; a request that needs it reports `waiting_for: archived_account` meanwhile.
