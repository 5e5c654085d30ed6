# Bug 313: connections with no token blocked the API

Found by the clients tester, a model. 512 of them requested the wallet and never read it.

## Cause

Only the wait for a request head had a timeout.

## Fix

At the limit, the oldest connection that has shown no token is closed. A write timeout alone was rejected: a process that reconnects would still hold every connection.

## Tests

`a_stream_ends_with_an_error_when_the_node_stops`.
