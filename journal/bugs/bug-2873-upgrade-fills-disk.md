# Bug 2873: the upgrade's copy of a block list filled the disk and halted the till

- **Found by** the second stall tester, a model.
- **Symptom.** With a list of 2.3 MB and up to 5 MiB free, no byte stayed free. No release had this fault.
- **Cause.** The failed write kept its space, and each later write retried its rows.
- **Fix.** Segments are written only if five times their size and 1 MiB are free. Otherwise the old files stay and each start reads them, and a new list is refused as on a full disk.
- **Cost.** A device with less than 1 MiB free accepts no block list.
- **Test.** `segment_files_stay_in_use_until_the_store_has_space_for_them`.
