# Bug 2221: a failed `gate sell` recorded a sale

- **Found by** the tester of library assumptions, a model, on real processes.
- **Symptom.** On a nearly full disk, three failed commands printed no ticket and left the drawer short by 60.00.
- **Cause.** The journal was committed before the larger batch was written.
- **Fix.** Both files are written and synced first, and the journal's rename commits. A later error says that the sale is recorded, and `--id` with the ticket's key prints it. `issuer batch` had the same order, and now removes its journal. Every error names the files that its command has renamed into place.
- **Limit.** A kill between the journal's rename and the output prints nothing. The journal's last row then has the key.
- **Test.** `failed_writes.rs` fails each `write`, `fsync` and `rename` of ten commands in turn.
