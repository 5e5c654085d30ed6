# Bug 574: `stall open` on a retired till replaced the working stall

- **Found by** the clients tester, a model.
- **Symptom.** After `retire-device` in a stall of four voters, `stall open` founded a second stall on the retired device.
- **Cause.** The retirement's halt counted as the stall's end.
- **Fix.** It fails with `group_unavailable`, and says to continue on the new device.
- **Test.** `retired_till_does_not_replace_its_stall`.
