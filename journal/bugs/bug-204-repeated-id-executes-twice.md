# Bug 204: a repeated command executed twice

Found by the clients, storage and history testers, all models. `split --id` asked for a second share after a join and a restore, and `pay --id` paid again once another group was the default.

## Cause

The command line expanded "every member" into the request, whose tag then differed. Ids belong to a group, and the default group changes.

## Fix

The engine now resolves the participants after the tag is computed (bug 225). Unless `--group` is an id, a command refuses an id that only another group on the node knows. Answering from that group was
rejected, because a script may reuse `order-1` in each group, and would be told that an unpaid order is paid. Bug 252 covers deleted groups.

## Tests

`an_id_from_an_earlier_default_group_needs_the_id_of_a_group`, and those of bug 225.

## After a restore

A reviewing tester, a model, paid again with an id that only a lost store knew. The check now looks up the request's tag too:
`an_id_of_a_lost_store_does_not_pay_in_the_next_default_group`.
