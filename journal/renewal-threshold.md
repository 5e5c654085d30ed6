# Which devices may vouch for a renewal

## Problem

A renewal accepted `2q - n - 1` lost stores. That keeps what the roster has ordered, but two disjoint sets of devices could each renew one roster, and the second reversed what
followed the first (bug 103). Four fixes guessed which device was the latest, from restarts, pauses and a flag in a salt. Three cases stayed open, because two executions gave the
devices the same inputs.

## Options

| Option | Finding |
| --- | --- |
| Count only intact stores, `2h - n > f` | Sound. But 1 of 2, 2 of 3, 2 of 5 and 3 of 6 wiped phones would each wait for users, although nobody has changed devices. |
| The same, and the lower of two voters may vouch alone | Reopens the first report of bug 103, see below. |
| Count a retired store as a vouching device | Unsound for three voters. The mark is in the store, so each copy supports another cut: A with C's first copy, and B with its second. |
| Count the *device* that held an id, whatever its store, and a retired store as half (chosen) | The counter is as unique as an intact store. One such device suffices at every size up to 35. |

**The tie-break.** Ann is the lower of two voters. She moves without `retire-device`, Ben confirms truthfully that he has not moved, and a payment becomes final. Ann returns to her old
phone, and Ben starts an old backup on a new one. Ann now vouches unasked, and reverses the payment. Release 0.4.1 asked her here. Without the tie-break both renewals need a
confirmation, and the second user would have to give a false one. In 4,000 random runs the model check finds such a reversal with the tie-break, and none without it. The price is one
command for an unretired move of either member, in place of one member.

With three or more voters the complement of a confirmed minority can still reach the threshold: two old phones return and meet a stale backup of the third (187 of 4,000 runs whose users
confirm whatever is asked). Only asking at every unretired move would prevent that. So the confirmation also states that the former devices will never run again.

**Counting endorsements is not enough.** A voter that a cut counts as intact can move before it signs, and its new device then signs for it. With the threshold checked only at the
agreement, 29 of 4,000 runs of three voters completed two cuts. Lost stores now sign last, after they have heard the signers. That replaced the withheld agreements of the third fix, and
the safety argument no longer uses the ballots.

## What went wrong

- The first version kept the flag "the counter is another store's" in memory. A crash between the two writes of a signature would then have released it while the original store stayed
  intact. The flag is in the store's row now, and a restarted signer records its vouch again.
- `retire-device` first wrote the mark and the counter in one commit, store first. A referee, a model, crashed both phones of a kitty between the writes, and two renewals completed
  unasked. The mark has its own commit now. The model check had missed it, because it counted a retirement when the call returned, and a store can be copied before that.
- A lost store now signs and completes in one step. A lost leaver then turned its radio off with the only full set of signatures (bug 830).
- The lost voter completes first, so a test that wipes the other voter at that moment finds a counter that has vouched and holds no new id. That asks for a confirmation. Recording the
  new id with the signature would be unsound: another cut can give that id to another device.

## The cost of signing last

The cells are the mean longest stall in the simulator, with a third of the stores wiped, at 20% loss. The middle rows have 8 seeds, and the others 16.

| Build | 35 voters, broadcast | 5, broadcast | 12, `shared_unicast` | 6, `shared_unicast` |
| --- | --- | --- | --- | --- |
| 0.4.1 | 14.3 s | 4.4 s | 25.2 s | 12.6 s |
| Lost stores sign last | 20.0 s | | | |
| A voter names one that it lacks, which then repeats at the full rate | 21.7 s | | | |
| Instead, a broadcast is built only when the link grants it | 17.9 s | | | |
| That, one repetition per naming, and a sixth as many agreements at 35 voters (chosen) | 14.1 s | 4.8 s | 31.6 s | 13.7 s |

The first guess, that signers repeated too rarely, was wrong. The 5 kB agreement used up its sender's share of the channel, and the states that the lost voters waited for queued behind it.
