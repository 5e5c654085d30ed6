# Bug 811: purchases failed from the 119th stall on

- **Found by** the tester of repeated visits, a model.
- **Symptom.** With a soft limit of 256 open files, the default of iOS and macOS, a purchase at a new stall failed and blamed free space.
- **Cause.** Each group keeps its store and its rollback counter open.
- **Fix.** `Node::open` raises the soft limit to 10,240. That was tested on Linux only.
- **Limit.** A visited stall still costs two descriptors, so a lower hard limit or about 5,000 groups bring the failure back, with the same message.
- **Test.** `node_holds_more_groups_than_the_initial_soft_limit_allows`.
