# Bug 2933: `export` erases notes in empty memo cells

- **Found by** the tester of the later fixes to settlement, a model, on real processes. It is open, with no test, and no fix has been tried.
- **Steps.** Type into an empty memo cell of a CSV export, and export again. No copy is kept.
- **Cause,** by reading. `covers_export` takes an empty new cell for an unknown one.
- **Proposed fix.** Treat only keys as possibly unknown.
