# Bug 108: joining again replaced an intact store

- **Found by** the platform tester, a model.
- **Symptom.** The state directory was read-only during one start. The error advised joining again, and that lost a pending payment.
- **Cause.** `add_group` treated every group that was not running as damaged, whatever the reason and however old.
- **Fix.** It opens the store again, and replaces it only if it is corrupt or empty, or its join was rejected. A locked counter, an I/O
  error, a newer format, another key or a panic leave it in place, and their messages no longer advise joining.
- **Same mistake elsewhere.** A second replacement overwrote the first `.failed` file; they are now numbered, and deleting them needs
  consent. A crash between the two renames hid the group; the next start completes them, and removes any partial `.new` file. The quota
  does not reclaim `.failed` files, because one may be the only copy of a till's sales.
- **Tests.** `joining_again_after_a_transient_error_opens_the_same_store` and its neighbors in `huddle-node/tests/node/store_files.rs`.
