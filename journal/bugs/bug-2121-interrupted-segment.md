# Bug 2121: a kill during a list's delivery stopped its copying

- **Found by** the storage tester, a model.
- **Symptom.** After a kill between the write and the rename of a segment, no other staff device ever got that segment or a later one.
- **Cause.** The start loaded `ID.tmp` as stored, but only `ID` could be read for a copy.
- **Fix.** Segments are rows. The import takes a complete temporary file too.
- **Test.** `segment_files_of_release_0_5_0_are_imported_and_copied_to_staff`.
