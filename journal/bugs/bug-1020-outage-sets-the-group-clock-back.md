# Bug 1020: the group's clock loses an outage

- **Found by** the late-sale test of a one-way outage, after an unrelated change of timing.
- **Symptom.** After 90 s without a quorum, three of four tills read the group's clock 88 s too low, and showed a late sale as timely.
- **Cause.** A block held one voter's first event after the outage and the others' last ones before it. That voter was taken for one
  whose wall clock had jumped, and got a new offset. The next blocks did the same to two more.
- **Fix.** In version 5 a voter that is ahead is aligned only once an event that is not ahead cites its leading event. No such event exists after an outage.
- **Test.** `first_events_after_an_outage_set_no_clock_back`.
