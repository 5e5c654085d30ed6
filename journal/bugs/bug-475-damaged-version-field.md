# Bug 475: `join` did not replace a store with a damaged version field

A model noted it as a lead, and a developer, also a model, reproduced it. With one bit of the version flipped, `join` failed with `group_unavailable`, and said only to "remove the cause".

**Cause.** The version had no checksum, so the file looked like the store of a newer release, which must be kept.

**Fix.** Each opening writes the version's complement into four unused bytes of the header, which 0.4.0 ignores. An unknown version beside the complement of a known one is damage,
so `join` replaces the store and keeps the old file. A store that was damaged before this release first opened it still needs `delete --group ID --discard-records`, as its error says.

**Test.** `joining_again_replaces_a_store_with_a_damaged_format_version`. The two tests of a newer release's store now write both fields, as that release would.
