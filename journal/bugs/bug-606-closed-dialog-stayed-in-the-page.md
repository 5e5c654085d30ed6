# Bug 606: a closed dialog stayed in the page until the next rendered frame

- **Found by** CI, which failed "a price code that was not paid does not show an earlier order's card". Its record holds only the test's name, so this cause is
  inferred from the only failure of that test that could be reproduced.
- **Symptom.** The test's selector for the form's button matched two elements, one of them in the scanner that had just closed. A third dialog within that frame
  would have left two open.
- **Cause.** A dialog was removed by its `close` event, which Chromium delays while it renders no frame.
- **Fix.** The wallet removes a dialog as it closes it.
- **Failed attempts to reproduce it.** 48 runs on a loaded machine, and 90 with nine browsers on three cores, all passed.
- **Measured.** With random processes of the test paused for up to 3 s, two at a time, 9 of 90 runs failed before the fix, all with this error, and none of 90 after it.
- **Test.** In `taps.test.js`: "dialogs that open within one rendered frame leave only the last".

Five runs of all browser tests under the same pauses had 4 failures in 530. One test checked "I want a second one" while a submission was still running, and now waits
for its end. The other three came from two tests that need a peer's answer within the node's own timeout of a few seconds (bug 604): "a vote to dissolve outlasts its
member's restart and suspension" and, by reading, "a ticket that its replacement blocks counts for nothing".
