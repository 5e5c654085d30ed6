# Following the network

## Problem

The multicast transport joined and sent on whichever interface had the default route when it opened. It stayed there after
a fallback to mobile data, never reached the clients of its own hotspot, and refused to start with no route. Unicast members
that all changed subnet never met again.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| Which interface | Every one that is up and can broadcast | The default route is the wrong one at a festival. Learning where members are heard needs a mode and fails for a newcomer. Interface names differ by vendor. |
| Two interfaces on one subnet | Use both, and accept duplicates | One per subnet would drop a second LAN that uses the same private range. |
| Noticing a change | Poll `getifaddrs` every 2 s | Android denies apps a netlink subscription. Checking only on a failed send misses a node that just listens. |
| Memberships | Replace the receiving socket | Leaving a group on an interface that has lost its address is not portable. Senders of unchanged interfaces keep their ports, and so their peer ids. |
| Unicast after a renumbering | Broadcast the encrypted probe at doubling intervals | A subnet scan costs hundreds of datagrams per member. A fixed interval would never end in a group with departed members. |

The poll costs an idle node one wake-up per 2 s. A host on two LANs sends each frame on both.

## Result

Single runs on real processes in network namespaces, on a loaded machine, from the change to a final payment: 2.7 s after
Wi-Fi returned from mobile data, 3.0 s after a start with no network, and 6.3 s after three unicast members moved to a new
subnet. All three hung before. None of this has run on a phone.
