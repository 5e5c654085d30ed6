# Bug 973: a wiped member reads `left` while its account is open

- **Found by** the device simulation, seed 88106440 at `49c752d`. Two of the seeds 88100000 to 88109999 failed; the other is bug 974.
- **Symptom.** A stall's staff device is wiped, joins again, and asks to leave while it still lacks entries. A minute later it reads `left`, and the oracle reports its account as open.
- **Open,** and not traced, so a fault of the oracle is not excluded. `wiped_member_reads_left_only_once_its_account_is_closed` pins the seed, and is expected to fail.
