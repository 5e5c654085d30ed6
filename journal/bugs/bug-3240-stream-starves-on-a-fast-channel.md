# Bug 3240: on a fast and lossy channel, a short pause costs 10 to over 35 s

- **Found by** a model, in simulated traces that a real rehearsal of the festival had prompted.
- **Symptom.** `festival_channel` ran for 30 s with a loss of 0.37, and twice 12 members paused for 1.5 or 3 s. Seven members of the peak group were 26 to 35 s behind when the run was
  stopped. Beside one small group the slowest arrival takes 11 to 13 s, and took 16 s before the flood defenses.
- **Cause.** The shared stream sent 1 to 49 symbols of 400 bytes per second, or at most 3% of the channel. A checkpoint needs about 110 at that loss.
  1. The scheduler charges each datagram at least 1.5 ms, and the pacer allows a turn per 1.25 ms. So on a fast channel a full group's turns fill the fluid server, and
     the stream gets only its guarantee of about 60 datagrams per second.
  2. Beside other groups, up to eight servers divide that guarantee. Slow streams make attempts fail, and each failure adds a server.
  3. An offer of 33 bytes is charged as much as a symbol. In the end the first server sent 2 symbols and 8 offers per second.
  4. [Bug 3241](bug-3241-longest-order-waits-behind-new-ones.md) starves the first returners.
  5. With a faster stream, 86 of 145 installed checkpoints were replaced before their member was level. The cause was [bug 3400](bug-3400-unknown-epoch-resets-the-decoder.md).
- **Failed attempts.** They are in [the traces of returns](../traces-of-returns.md#a-faster-stream-on-a-fast-channel).
- **Partial fix.** Turns are charged only their airtime, and are 3 ms apart while a member syncs. Symbols keep 800 bytes on a fast channel, and a member that answers a query is no server.
  [The measurements](../returns-on-a-fast-channel.md) show the slowest arrival at about half its time. `snapshot_crosses_a_fast_contended_channel_beside_the_turns_of_a_full_group` takes 0.43 s, and 0.99 s without the fix.
- **Status.** Open, because the slowest arrival still exceeds 4 s. `paused_members_catch_up_within_4_s_on_a_fast_lossy_channel` is expected to fail. It runs this scenario:

```toml
name = "fast_channel_pauses"
duration_s = 18
drain_s = 20
fault = [{ at_s = 1, kind = "pause", count = 12, spread_s = 6, duration_s = 1.5 }]
group = { members = 80 }
radio = { contention = true, bitrate_bps = 6000000, loss = 0.37 }
neighbor = [{ group = { count = 1, members = 24 }, load = { transfers_per_s = 20 } }]
```

**The changes of `5c05f4ee` are not in the code,** nor are their tests. That commit [was undone](../returns-on-a-fast-channel.md#why-it-was-undone).
