# Bug 3664: a dropped checkpoint made the only server a suspect

- **Found by** the device simulation, in seed 540003897.
- **Symptom.** A till that has deleted its closed stall joins it again. With 20% loss and only the standby in range, that takes 200 s.
- **Cause.** A member without a vote answers only the last of five queries for the sales index. If that is lost, the client drops the checkpoint. The sync still counted that blob as received, so
  it ignored the repetitions, took the server for idle, and then ignored its offers.
- **Fix.** Dropping the checkpoint starts a new attempt, which blames nobody.
- **Test.** `wiped_till_gets_the_log_of_its_closed_stall_from_the_standby_over_a_lossy_radio`. The slowest of its 200 seeds took 307, 212 and 118 s, and now take 22.5, 20.5 and 19.5 s.
