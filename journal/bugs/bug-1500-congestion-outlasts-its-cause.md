# Bug 1500: congestion on a contended channel outlasts its cause (open)

- **Found by** the site's rehearsals on real processes: a peak group, 11 kitties and 8 stalls (670 phones) open within 50 s on one channel of 6 Mbit/s.
- **Symptom.** For over a minute after formation, kitties without payments keep sending, present voters are suspended and resume, and the peak group has 41 to 50 of its 80 voters.
  The p99 was 3.4 and 18 s in two runs on an idle machine, and 70 to 150 s on busy ones.
- **Expected to fail:** `six_groups_without_payments_become_idle_after_a_short_outage`. Six groups of 18 share 300 kbit/s, and five voters of each are out of range for 15 s.
  From 40 to 50 s after their return the airtime is 86, 86 and 78% on seeds 1 to 3, against 10 to 11% before. The test fails for real on a violation.
