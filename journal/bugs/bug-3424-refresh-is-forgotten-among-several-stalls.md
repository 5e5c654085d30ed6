# Bug 3424: a customer's balance never became current at a vendor with three visited stalls

- **Found by** the device simulation, in seed 510011103.
- **Cause.** A wake asks the vendor's other stalls too. The device keeps only two exchanges that have nothing to send, and dropped the requested one with the record that
  its refresh had ended. The balance then read as neither current nor refreshing, after every wake.
- **Fix.** An exchange stays for the 3 s in which its refresh counts as current.
- **Test.** `balance_is_current_after_a_wake_however_many_stalls_of_the_vendor_were_visited`.
