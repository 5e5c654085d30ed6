# Simulating whole devices

## Problem

The campaign drives engines. It never ran `huddle-node`, a purchase, a ticket file, a deletion or a move, and the worst bugs of release 0.4
were there. Each was found on real processes, by a tester that had guessed its sequence.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| What runs | The product's `Device`, behind `Node` and `Group`. An `Environment` supplies clocks, seeds, the timer and workers. | A model of the node in the simulator, which is how the campaign missed these bugs. Moving the clients' calls from `Node` to `Device` would have needed a delegating method for each, or a changed API. |
| Blocking calls | `Environment::block_on` runs the scheduler until the future is complete. | An executor of concurrent calls. Calls return once a request is stored, so requests overlap anyway. Races between threads are not covered. |
| Disk | Real files on a tmpfs. | A file system trait, which every file of the node would have had to use while the device store was being rewritten. |
| Crashes | An observer runs at each sync. At the chosen one it copies both directories and mutes the device, which runs on until its call returns. It then restarts from the copy. | Unwinding from the sync: destructors finish commits. Interposing `fsync` needs `unsafe`. |
| Truth | What any client was shown. | Reading the ledger, which would trust the code under test. |

None of the rejected options was built. The first 200 seeds cost 0.22 s of CPU time each in the dev profile, so neither a caching verifier nor an in-memory disk was needed.

## What it found

The first 3,000 seeds ran before most fixes of version 5, and 111 failed.

| Seeds | Violation | Bug |
| --- | --- | --- |
| 67 | `settle` paid a vendor less than its sales, with exit status 0 | The class of 285 and 803. They were not traced one by one, and included stalls that no file could name, which are now exempt. |
| 24 | An id read `failed`, and was applied | 134 and 717, which this oracle does not tell apart |
| 7 | A leave or join had no effect | One such seed was traced, to 151. |
| 17 | A group did not converge | Not traced at that commit. Later seeds showed deletions of needed copies and votes (722, 873). |
| 3 | An id paid at two stalls | 871, new |

It did not find 103, whose fix landed before the fault for old devices did, nor 153, 730, 801, 802 or 804, for which the workload or the check came later or is absent.
The new bugs are 870 to 877 and 879 in [bugs/](bugs); the report numbered 878 was bug 830. Most of them took thousands of seeds.

## The last runs

Each used new seeds, on 8 threads of a shared 32-core machine.

| Commit | Seeds | Time | Failed | Cause |
| --- | --- | --- | --- | --- |
| 5dc9c4c | 1,000,000 to 1,009,999 | 316 s | 3 | The oracle: two sales that a new store showed after their refund, and a crash inside `retire_device` |
| 4ebcb7b | 2,000,000 to 2,009,999 | 232 s | 2 | Bug 879, and a stall that stopped after `delete_last_copy`, which now counts as a store loss |
| a9774e2 | 3,000,000 to 3,009,999 | 221 s | 0 | |
| a9774e2 | 4,000,000 to 4,007,999 | 162 s | 0 | |

The first run at a9774e2 had 12,051 crashes at a sync. It compared 9,255 settlements exactly, 10,583 exited with 3, and 2,593 were skipped because a file might hold a payment that no
client had seen. Of 25,752 groups, 3,220 ended as stopped or abandoned. Bugs at one seed in 10,000 were still appearing in the run before, so more seeds will probably find more.

## Customers without a ledger

Four runs in five have such customers. The oracle `requests` reads their frames with the stall's key, because a request that no till received is in no log.

| Commit | Seeds | Failed | Cause |
| --- | --- | --- | --- |
| f7fc449, before statements held sales | 1,000 to 2,999 | 7, besides every settlement | Six were bug 1021. In one, the only device with the closed log had no vote, and could not tell a customer of its refund. |
| 08f678e | 5,000,000 to 5,000,999 | 0 | |
| 39a90dd | 6,000,000 to 6,004,999 | 1 | Seed 6002444: a kitty's provisional view counted a pending expense twice. |

Two exemptions came from these runs. A customer without a ledger must get its results from a closed stall only while a quorum of the voters has its stores;
otherwise its value waits for settlement. And a submission may wait for good for history whose last copy a fault has taken (433).

The design's seeded bug "a fingerprint that covers signatures" has no single line in the code. In its place a stall fails to recognize a purchase in another request.
Each of the seven seeded bugs of the exchange was caught within 150 seeds.

## New ids, top-ups and payouts

Half of the purchases now set `is_new_id`. Customers without a ledger redeem top-ups, and each run pays its files in four batches.

| Build | Seeds | Failed | Cause |
| --- | --- | --- | --- |
| In development | 104,000,000 to 104,009,999 | 5 | Bug 1771, and four errors of the simulation |
| e889bf9a | 104,020,000 to 104,028,999 | 2 | Bugs 1772 and 1773 |

The errors were a healing that ended between a leave and its rejoin, a top-up balance that had to be current at three stalls at once, and twice a joiner without a ledger that counted
as the longest log. The first check of top-ups missed its seeded bug, because it was exact only for a user that never changed devices. The balance is now compared with the settlement,
which catches that bug in 1 of 500 seeds. The seeded bug of payouts fails 51 of 150.

## Wrong guesses

- **Random steps suffice.** Two seeded bugs escaped 300 seeds, because an id was seldom repeated right after a wipe. A store loss and an armed crash now choose a short plan for the same user.
- **A device always says that its group is lost.** One that cannot sync says nothing. The oracle now also counts the lost stores against the documented bound.
  About one group in eight ends as stopped, and is checked for safety only.
- **Every report is the product's.** The oracle was wrong about a withdrawn id that a deleted store had paid, a founder that deletes an empty group,
  an invite that another simulated user had taken, and a leave that ends as `join_withdrawn`.

## Not covered

Full disks, lost unsynced writes, dishonest users other than the holders of a cloned ticket, top-ups of members with a ledger, final payouts, blocked or replaced tickets, splits and payment requests, groups of older versions, and more than four voters.
