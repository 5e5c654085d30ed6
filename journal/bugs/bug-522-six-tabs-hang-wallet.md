# Bug 522: six tabs stopped the wallet

Found by the platform tester, a model. No tab updated any more.

## Cause

Each tab held a stream, and a browser opens six connections to one origin.

## Fix

A Web Lock gives the stream to the newest screen. Closing hidden tabs' streams was rejected: six windows can be visible. The other tabs
poll, and lag by up to 2 s.

## Tests

`taps.test.js`.
