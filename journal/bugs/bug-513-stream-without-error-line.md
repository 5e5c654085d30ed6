# Bug 513: a stream ended with no error line on SIGTERM

Found by the clients tester, a model. The connection was cut.

## Cause

The daemon dropped its server as soon as the node had closed.

## Fix

The server finishes its running responses, for at most 2 s.

## Tests

`a_stream_ends_with_an_error_when_the_node_stops`.
