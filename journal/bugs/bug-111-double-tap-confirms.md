# Bug 111: a double tap confirmed a dialog

Found by the wallet tester, a model. The second tap on Dissolve, Delete, Leave or Pay hit the sheet's button, which opens at the bottom
edge. After a form it opened the row beneath.

## Cause

A dialog took taps from its first frame.

## Fix

The page takes no pointer events for 500 ms after a dialog opens, closes or shows an error. An animation of `pointer-events` needs no timer,
and browser automation waits for it. Disabling the button was rejected: it would drop a code that the camera reads at once. The cost is that
delay.

## Tests

`taps.test.js`, with the animation clock stopped at 250 ms.
