# Bug 2501: the emulator made frames collide that had waited for its thread

- **Found by** the study of bug 1592, a model, which replayed one run's frames with different arrival times: 11.2% collided as the thread read them, 3.9% as the kernel received them, and 2.2% as Poisson traffic.
- **Symptom.** On a busy machine, 22 to 30% of a festival channel's frames collided at a third of its airtime. The nodes answered the loss with pulls, repair and suspensions.
- **Cause.** A frame entered the model when the thread read it. All frames that had waited during one time slice then contended for 16 slots.
- **Fix.** A frame enters at the kernel's receive time, and the model's clock passes no unread datagram. The contention model is unchanged, and so is the wire format, so released nodes run on it.
- **Tests.** `frames_that_wait_for_the_receive_thread_do_not_collide`: in the study, 37 of its 40 frames collided without the fix. `frames_that_are_sent_during_a_transmission_collide` shows that real collisions still count.
- **Cost.** One more system call per datagram and per bundle.

## Several machines

The kernel's time does not cover a tunnel that batches, or a paused machine.

| Option | Verdict |
| --- | --- |
| The sender's timestamp in each datagram | Not built. The model would have to lag by the longest transit time, out of the 30 ms in which it collects bundles. Released nodes send none, so they would be measured on a worse channel. It would not separate the nodes of a paused machine, which do send together. |
| A relay on each machine that adds the timestamps | Not built. It suits released nodes, but needs the same lag, and doubles the datagrams. |
| **Measure the excess** | A second model gets the same frames at random times within each second, and `merge` prints both shares. |

In the unit test, batches of 20 ms make over 30% collide, and the reference stays under 2%.

**Wrong guess:** that the excess would be negligible, because an earlier run on 16 machines had only 3% collisions on its median channel. In a rehearsal with 0.5.0 nodes on 16 machines,
it followed the time that the hypervisor took from the emulator's machine:

| Three peak channels: stolen time, % | Collided, % | Reference, % | p99, s |
| --- | --- | --- | --- |
| 1.3 | 5.0 | 2.4 | 1.5 |
| 8.1 | 11.6 | 5.0 | 3.1 |
| 18.2 | 13.7 | 4.1 | 2.8 |

So **this part of the artifact remains.** It errs against the product. The run does not separate it from the slowness of the members on the same machines. Timestamps would need a lag as long as the pauses,
and a lag of 20 ms would triple a busy station's bundles. Until then, give the even shard indices to the machines with the least stolen time.

Nodes still get only the headers of other groups' frames. No scenario key changes that.

`frames_that_are_delayed_before_the_kernel_receives_them_do_not_collide` is expected to fail.
