# Bug 1361: mixes and stalls miss their derived limits

- **Found by** the campaign's families `mix` and `stall`. **Still open.**
- **Symptom.** 14 of 100 mixes of 7 members missed a limit, and 138 of the 412 stalls that had limits exceeded the one on p99 latency. The median miss was 1.5 times the limit, and the worst run of any family 25 times. A few runs had a false suspension. All converged without a violation. None was traced.
- **Test.** `random_mixes_meet_their_derived_limits` is expected to fail.
