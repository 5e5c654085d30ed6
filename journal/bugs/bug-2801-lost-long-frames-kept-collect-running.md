# Bug 2801: `collect --blocks` never ended if a device missed each long frame

- **Found by** the tester of the fixes to operator files, a model, on real processes.
- **Symptom.** It still ran after 360 s.
- **Cause.** The timeout of bug 2228 covered only "still computing", and not repeated requests for the same chunks.
- **Fix.** It covers every answer without a part of the response.
- **Test.** `device_that_misses_each_long_frame_stops_counting_as_active`.
