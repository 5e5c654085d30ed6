# Bug 1361: mixes and stalls miss their derived limits

- **Found by** the campaign's families `mix` and `stall`. **Still open.**
- **Symptom.** 14 of 100 mixes of 7 members, and 27 of 200 stalls, exceeded the limit on p99 latency by up to four times, or had one false suspension. About half of the stalls have limits. All of these runs converged without a violation.
- **Test.** `random_mixes_meet_their_derived_limits` is expected to fail.
