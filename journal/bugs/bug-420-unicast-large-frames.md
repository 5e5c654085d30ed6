# Bug 420: on unicast, a path that dropped large frames blocked backfill

- **Found by** the tester of earlier leads, a model.
- **Symptom.** Behind a bridge with an MTU of 1,280, a joiner never got the log.
- **Cause.** Every symbol of a blob filled a frame of 1,400 bytes.
- **Fix.** UDP unicast carries at most 1,200 bytes per frame. Receivers accept any size, so the wire format is the same.
  Multicast, the emulator and the simulator are unchanged.
- **Test.** `unicast_backfills_over_a_path_with_the_minimum_ipv6_mtu`.
- **Cost.** By calculation, about a sixth more datagrams for bulk transfers on UDP unicast. There is no discovery of a
  smaller MTU.
