# Bug 419: on unicast, a stall's 257th customer could not buy

- **Found by** the membership tester, a model.
- **Symptom.** With 256 idle customers' nodes running, the next purchase lapsed.
- **Cause.** A full peer table evicted only dormant addresses, and idle customers answer every probe. A full cache
  likewise refused an invite's addresses while it was being probed.
- **Fix.** Links (256) and addresses (512) have separate limits. An address that has echoed its cookie replaces the link
  that has sent no frame for longest, and a frame from that one restarts its handshake. Replies list the latest senders,
  so a newcomer finds the voters among idle customers.
- **Test.** `new_peer_replaces_the_link_that_has_sent_no_frame_for_longest` and the four tests after it.
- **Cost.** Above 512 running peers, one that was forgotten is not answered until its next keepalive, up to 30 s later.
  A node with 256 links learns of a new member only from that member's probe or from an invite.
- **Rejected.** Evicting a link when a probe arrives would let replayed probes empty the table. Following referrals at
  the limit would never end.
