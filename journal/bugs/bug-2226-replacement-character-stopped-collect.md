# Bug 2226: a name with U+FFFD stopped `collect` and the gate

- **Found by** the tester of library assumptions, a model, on real processes.
- **Symptom.** `collect` refused its own `collected.csv` as not UTF-8.
- **Cause.** The reader took each U+FFFD for a decoding error.
- **Fix.** It does so only if the decoder reported one. An unreadable `collected.csv` is renamed and reported, and the collection goes on.
- **Test.** `neither_a_stalls_name_nor_a_damaged_register_stops_a_collection`.
