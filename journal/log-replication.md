# Who may give up a copy of the log

## Problem

Checkpoints skip history, so a record can be on one device only. Four modules each protected one path, and `delete` inferred safety
from the absence of a row. A leaver whose `Leave` was never ordered had no row, and deleted the only copy (bug 722). A dissolved
group had no rule at all, and any holder of the group key could forge a confirmation.

## Decision

`LogReplication` records which member has signed for which range. Status, `leave`, `delete` and the quota evaluate one rule on that record.
No timer makes a copy deletable; `--discard-last-copy` does.

The rule for a dissolved group was the hard part, because every member is about to leave. These were argued, and only the last was built:

| Option | Finding |
| --- | --- |
| Any other member confirms | Two members confirm each other and both delete, while a third lacks the log. |
| Every other member confirms | One absent member makes all 79 others need the option, and stops their quotas. |
| A handover when the user deletes | It fails for anyone who deletes at home. |
| **An older member confirms, or all others do** | No cycle is possible. Only the oldest holder waits for absent members. |

A closed log is final, so its confirmations need no salt, and one broadcast per member serves all. A leaver's need one: with replays, two
leavers could rely on what each had signed before it asked to leave.

`ChainMissing` signs the epoch instead of a salt. Replies per waiter would take a quadratic number of messages when a whole group lacks the
chain. A replay therefore works within one epoch, if a quorum of its voters has lacked the chain in it.

## Limits

- A dishonest member can sign for records that it does not keep.
- Customers confirm nothing. The quota waits 32 s after their last request, and `delete` does not.
- If a member's only announcement is lost and it deletes at once, the oldest member needs `--discard-last-copy`.

## Wrong guesses

- The first version dropped the handover from `is_needed_leaver`. A leaver that is a block ahead of the last member then counted as
  unneeded, while that member still lacked the events that end the epoch.
- For bug 805, "a voter was heard" first meant `get_last_heard`. An idle till sends only summaries, which name no sender, so a returning
  customer stayed silent. Only voters send a summary unasked, so any such summary now counts.
