# Bug 475: `join` does not replace a store with a damaged version field (open)

A model noted it as a lead, and a developer, also a model, reproduced it. With one bit of the version flipped, `join` failed with `group_unavailable`, and said only to "remove the cause".

**Cause.** The version has no checksum, so the file looks like the store of a newer release, which must be kept.

**Why it is open.** A fix needs a checksum in the header. The error now names the way out, which works on real processes: `delete --group ID --discard-records` and `join` recover the account.

**Test.** None is expected to fail, because `joining_again_keeps_the_store_of_a_newer_release` requires the refusal for the same bytes. It now checks the message too.
