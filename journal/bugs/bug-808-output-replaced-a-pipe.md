# Bug 808: `--output` replaced a pipe or device with a file

- **Found by** the hosts tester, a model.
- **Symptom.** `export --output PIPE` exited with 0. The reader got nothing, and the pipe had become a regular file. A dangling link was replaced too.
- **Cause.** Output is written beside the path and renamed over it, whatever the path is.
- **Fix.** A path that exists and does not lead to a regular file is refused with `file_exists`. Without `--output`, `export` writes to standard output.
- **Test.** `output_replaces_no_pipe_and_no_dangling_link`.
