# Bug 436: on unicast, a code with no address never connected

- **Found by** the clients tester, a model.
- **Symptom.** A purchase lapsed if the till had printed its code while offline, or if both nodes were bound to `[::]`
  on an IPv4 LAN.
- **Cause.** Broadcast probes went only to the ports of known peers, and a dual-stack socket ignored the IPv4
  interfaces.
- **Fix.** Probes also go to the node's own port and the default port. A socket on `[::]` uses the interfaces of both
  families, and IPv4-mapped addresses are converted, so that each peer has one address. A LAN with only link-local IPv6
  still does not work.
- **Test.** `unicast_invite_without_an_address_works_on_a_shared_lan` and `dual_stack_unicast_uses_an_ipv4_lan`.
- **Cost.** Up to two more datagrams per broadcast probe and subnet.
