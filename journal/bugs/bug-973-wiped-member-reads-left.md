# Bug 973: the oracle reported a closed account as open

- **Found by** the device simulation, seed 88106440 at `49c752d`.
- **Symptom.** A stall's staff device is wiped, joins again, and asks to leave while it still lacks entries. It reads `left`, and the oracle reports its account as open.
- **Cause.** The account was closed. Both staff devices had been wiped, so each had a gap, and no device showed the later `Left` entry. The oracle took the last shown `Join` for the account's state.
- **Wrong guess.** It was listed as a wrong answer with the cause of 1215.
- **Fix.** The oracle reads the account from the longest log that a device holds. It now also checks that a current device which reads `left` has a closed account.
- **Test.** `leave_is_judged_by_the_account_if_no_device_has_shown_its_entry`.
