# Bug 872: a returning till never fetched the log from its staff

- **Found by** the device simulation.
- **Symptom.** A till left, deleted its stall and joined again. It still lacked the first entries after 180 s beside a staff device that held them.
- **Cause.** A non-voter's rank as a server follows from its key. Only the fifth request of a query selects the highest ranks, and their offer
  came 3.5 round trips later. An urgent query gave up after 2.25.
- **Fix.** A query waits six round trips after its fifth request.
- **Test.** `returning_till_fetches_the_log_from_a_follower_of_the_highest_rank`.
