# Bug 3361: `statement --output` failed against a running node of 0.5.0

- **Found by** the client tester, a model, on real processes.
- **Symptom.** The command wrote the file, and exited with 1.
- **Cause.** It records the saved statement through a route that 0.5.0 lacks.
- **Fix.** The client ignores `unknown_path` for that request.
- **Test.** `saved_statement_needs_no_record_on_a_node_without_that_route`, which fails without the fix. The tester's script of all commands against 0.5.0 nodes passes.
