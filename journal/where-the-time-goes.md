# Where the time goes

**Questions that one machine cannot answer.** On a festival's crowded channels, is the slowest payment's time spent in the machines or on the radio?
Does the fix of bug 1500 hold on real processes, with faults? One idle machine of 32 cores holds only one channel without overload.
A run of six channels comes before the changes and after each large one. The last run has the largest size that the remaining machine time allows.

**A question that the full run left.** Do its slowest channels also fail on machines that are not overloaded? Three of them run alone on eight machines, with and without commit 19f266c2.
