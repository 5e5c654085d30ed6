# What an output may replace

**Problem.** `statement`, `receipt` and `export` protected a list of kinds of file, and each tester found a kind that it lacked: keys and batches, then
decisions and payout journals (bug 719), answers to the challenge (2224), and fuller exports (2115, 2327).

**Invariant.** An output replaces only an empty file or one of its own kind, and no evidence in that file is lost.

| Question | Option | Verdict |
| --- | --- | --- |
| Which files may be replaced? | A longer list of protected kinds | It failed twice, and never covers the user's own files. |
| | None | It breaks repeated exports to one path, which the guide advises. |
| | Only the own kind, by its first bytes | Chosen. A truncated file is still replaced. |
| An export over an export | Refuse if the node is not current and the file is longer | The old rule. Both bugs had a node that read as current. |
| | Refuse unless each position, kind and party is in the new one | Built first. It took a similar group for the same (2802), and stopped a load script that exports two stalls to one path. |
| | Also compare amounts and memos, and keep an export with other content beside the new one | Chosen. It still refuses a mere part of the old one, and anything uncovered from a node that is not current. |
| A statement over another answer | Refuse | A second challenge, or a second staff device, would fail where the guide says that duplicates do no harm. |
| | Keep the old file beside it | Chosen, as for receipts. |
| `collect` without `--challenge` | Sign none | The call needs one, and it shows that the answer is new. |
| | A random one, as before | Each night would keep a further copy of each statement. |
| | A random one with four zero bytes | Chosen. It is known to have no later use. |

An error must also say whether its command took effect. Context at each call site was the first plan, but it misses the next command that is written.
Instead each rename records its path, and the one function that prints errors names those paths.

**Cost.** A script that exports different groups to one path leaves a copy of each. Replacing an export parses both files.
