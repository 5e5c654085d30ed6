# Bug 601: CI failed with status 123 and named no check

Found by CI. `.ci/test` had passed, so one of the lint, mobile, install and seeded-bug checks had failed.

## Cause

Not established. 123 is the status of `xargs`, which runs the checks, and the failed check's output was not in the retained end of the log. The same tree then passed the whole CI.

| Candidate | Result |
| --- | --- |
| A race in the Kotlin or aarch64 tests | 0 of 120 runs failed, 80 of them with 8 runs on 3 cores |
| A race in the installed demo | 0 of 160, with 8 runs on 2 cores |
| `cargo package` reads `node_modules` while the browser check writes it | 9 of 1,084 failed if the directory was also being removed; 0 of 609 during `npm ci` alone |
| The packaged install resolves the newest dependencies | Confirmed from its output; no failure seen |

## Fix

`.ci/install` packages a clone of its own, and installs the locked versions. `.ci/run` ends with the name and last output of each failed check.

## Tests

The summary was checked with a command that exits with 7.
