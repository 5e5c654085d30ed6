# Bug 2152: `@INTERFACE` did not restrict reception

- **Found by** the tester of reports, a model.
- **Symptom.** Two nodes of one host, each restricted to another LAN, formed a group.
- **Cause.** With `IP_MULTICAST_ALL`, Linux passes on the datagrams of every socket's membership.
- **Fix.** The option is off for a node with an interface.
- **Limit.** socket2 offers the option only for Linux, so Android is unchanged.
- **Test.** `multicast_on_one_interface_receives_nothing_from_another`.
