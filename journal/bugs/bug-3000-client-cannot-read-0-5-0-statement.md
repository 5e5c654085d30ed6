# Bug 3000: the client could not export the statement of a 0.5.0 node

- **Found by** a site rehearsal with 0.5.0 nodes. All 20 groups dissolved, and none exported a statement.
- **Cause.** The client sent a parameter that such a node refuses, which the fix of [bug 3120](bug-3120-export-counted-as-saved.md) has removed. It also cannot decode a 0.5.0 kitty's `debts`, which have gained required fields.
- **Fix.** The site's driver reads only the statement's file. Other callers read the whole view, which [bug 3224](bug-3224-command-line-fails-on-debts-of-an-older-node.md) has made possible.
- **Test.** None in the repository, because it needs the released binary. With `shard --huddle` and 0.5.0, a kitty and two stalls now close and settle.
