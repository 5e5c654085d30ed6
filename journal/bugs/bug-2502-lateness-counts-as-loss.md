# Bug 2502: a node takes its own lateness for absence and loss

- **Found by** the overload study, a model, as one cause of bug 1592.
- **Symptom.** At 160 nodes per core, the peak group's p99 was 68 s, and 157 payments never became final.
- **Cause.** Timeouts ran ahead of the unread input. Long work counted as a pause, which dropped the socket's datagrams and started a sync. An overflow of the socket
  counted as radio loss.
- **Fix.** [The read horizon](../read-horizon.md). A pause starts a sync only if its input has a gap, and an overflow counts as neither loss nor silence.
- **Tests.** `lateness.rs` in `huddle-bench`'s `recovery` suite, and unit tests in `socket.rs`, `pause.rs`, `loss_meter.rs` and `standby.rs`.
- **Cost.** A socket may hold 2 MiB in the kernel. A timer that fires while the receive thread sleeps takes one more system call, and each batch two.
  On a shared core the period is longer.
