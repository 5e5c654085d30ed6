# Bug 812: a LAN was not joined beside 20 other interfaces

- **Found by** the hosts tester, a model.
- **Symptom.** After its Wi-Fi reconnected, a node with 20 other IPv4 interfaces received nothing, and did not report that it was offline.
- **Cause.** The one receiving socket joined the multicast group on every interface, and Linux allows 20 memberships per socket.
- **Fix.** Each interface's sending socket holds a membership too. With `IP_MULTICAST_ALL`, which is on by default, the receiver gets those datagrams.
- **Test.** `multicast_receives_on_a_lan_that_connects_after_twenty_other_interfaces`.
