# Bug 474: the wallet's ticket block skips a stall that is catching up

A model noted it as a lead, and a developer, also a model, reproduced it in a browser. On a staff phone that had restarted, **Block a lost ticket** sent no order, and said that the device runs no open stall.

**Cause.** The button appears in every open phase, but `blockTicket` selected only the phases `voting` and `following`.

**Fix.** Both use `isOpenPhase`. The wallet repeats an order that is refused as `not_caught_up`, as the command line does, and sends it to all stalls in parallel.

**Test.** "a staff phone that is catching up blocks a ticket once it hears the till".

**Cost.** A stall that cannot order the block, such as one that is asleep, is named in an error after 30 s.
