# Bug 1320: a timely sale read as late after a crash

- **Found by** a tester, a model, from one run.
- **Symptom.** A staff device shows a sale in time, is killed within 250 ms, and restarts after the deadline. It says that the sale arrived late. It refunds nothing.
- **Why it must warn.** A crash between the commit and the display leaves the same files, and then nobody has seen the sale (bug 278). A commit
  straight after each display would shorten the interval from 250 ms to one sync, and not close it.
- **Fix.** The files do show that the sale was stored in time. Its `late_sale` now has `is_interrupted`, and the wallet and `stall late` ask staff to check whether it was served.
- **Test.** `sale_whose_display_a_crash_interrupts_is_marked_as_such_only_if_it_was_stored_in_time`.
