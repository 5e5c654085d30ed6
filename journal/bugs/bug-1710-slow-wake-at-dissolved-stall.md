# Bug 1710: a customer's `wake` can keep timing out at a dissolved stall

- **Found by** the promise tester, a model, on real processes: `python3 -m audit run DIRECTORY --staff 4 --members 10 --seed 1758`, with a ticket cap of 150.00.
- **Sequence.** One of four tills is paused under load, and the stall then dissolves. A customer's last purchase ends as `never_ordered`. All staff stay in range, at 20% loss.
- **Symptom.** That customer's `huddle wake --timeout 5` exited with 4 seven times in a row, over 90 s. The other customer with such a purchase needed 2.5 to 4.9 s, and the rest 0.8 to 2.1 s.
  It was seen in 1 of 4 runs with four or five staff. All purchases, refunds and balances were right. After a restart of the devices, `wake` took 0.9 s.
- **Cause.** Polls were repeated at a third or a fifth of `Presence::expected_wait`, the delay of ordering, also where they need no ordering. A slow purchase raises it to seconds,
  and only an `Open` lowers it, which a refresh does not get. A refresh of several round trips then exceeded 3 s, and [started again](bug-1770-long-refresh-starts-again.md).
  The run on real processes was not traced; the device simulation shows the same symptom for the same sequence.
- **Fix.** Such a poll waits at most for the voters' longest share interval, 300 ms. The backoff and the overload factor still apply.
- **Gain.** At 20% loss with 24 withdrawn purchases, 10 of 64 refreshes over 8 seeds timed out, and the median took 1.8 s. With this fix and that of 1770, none did; the median took 1.25 s and the slowest 2.5 s.
- **Test.** `lost_poll_of_a_refresh_is_repeated_promptly_after_a_slow_purchase`. Without the fix its refresh takes 1.3 s, against a limit of 0.9 s.
