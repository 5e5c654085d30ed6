# Bug 508: `Group::submit` hung in a Tokio task

- **Found by** the clients tester, a model.
- **Symptom.** About the 123rd call within one poll of a task never returned.
- **Cause.** `submit` blocks on a Tokio channel. Once the task's cooperative budget is spent, Tokio defers the wake-up until the task
  yields, which a blocked task never does.
- **Fix.** The future runs `unconstrained`. No other call of the node or its bindings blocks on a future.
- **Test.** `blocking_submit_returns_beyond_the_cooperative_budget_of_a_tokio_task`.
