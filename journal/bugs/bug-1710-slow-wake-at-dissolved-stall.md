# Bug 1710: a customer's `wake` can keep timing out at a dissolved stall

- **Found by** the promise tester, a model, on real processes: `python3 -m audit run DIRECTORY --staff 4 --members 10 --seed 1758`, with a ticket cap of 150.00.
- **Sequence.** One of four tills is paused under load, and the stall then dissolves. A customer's last purchase ends as `never_ordered`. All staff stay in range, at 20% loss.
- **Symptom.** That customer's `huddle wake --timeout 5` exited with 4 seven times in a row, over 90 s. The other customer with such a purchase needed 2.5 to 4.9 s, and the rest 0.8 to 2.1 s.
  It was seen in 1 of 4 runs with four or five staff. All purchases, refunds and balances were right. After a restart of the devices, `wake` took 0.9 s.
- **Cause.** Unknown. The guess is that `Presence::expected_wait` stays high after a slow purchase, so that each lost poll costs seconds. After an 8 s pause of all staff during a purchase,
  3 of 18 wakes took 1.1 to 1.7 s, against at most 0.7 s before it. Without loss, pauses, a dissolution and a roster change did not reproduce it. A longer timeout was not tried.
- **Status.** Open, with no test.
