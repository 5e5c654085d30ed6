# Bug 1510: a lost redirect waits for the customer's backoff

- **Found by** the device simulation, at 20% loss: seeds 99101877 and 99102092 of commit c9b42b31.
- **Symptom.** A new customer is not served within 10 s of the till's failure, although the failover stall opens after about 2 s. The purchase stays unsigned
  meanwhile, so nothing is held or lost.
- **Cause.** A standby sends three copies of the redirect at its verdict, and then one for each `Hello` that it receives. By then the customer has backed off.
  In seed 99102092 all three copies are lost at 2.2 s, and so are the `Hello`s at 3.1 s and 5.7 s. The sale is applied at 10 s. The frames of the other seed were not traced.
- **Frequency.** By calculation, about one first customer in a thousand at 20% loss: 0.2³ for the copies, and 0.36² for the next two exchanges.
- **Fix.** The standby repeats its first redirect eight times at 150 ms, unless the till answers. A later customer still gets one per `Hello`, and has not backed off.
- **Test.** `first_redirect_is_repeated_without_a_further_hello`. The seed's test now passes, but later changes have redrawn it.
