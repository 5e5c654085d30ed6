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
