# Sealing, messages and blobs

## Sealing

Each byte of a gossip frame costs about 0.4% of the period, and a nonce must survive a restored backup.

| Option | Overhead | Verdict |
| --- | --- | --- |
| XChaCha20-Poly1305 with a random nonce | 41 bytes | A sixth of a frame's airtime. |
| ChaCha20-Poly1305 with a sender and counter as nonce | About 23 bytes | A rollback reuses nonces. |
| AES-SIV | 17 bytes | Its tag cannot be shortened. |
| SIV over keyed BLAKE3 with a 64-bit tag | 9 bytes | Chosen. Everything that matters is also signed. |

Only the last was built.

## Messages

Counter-based suppression of relays needs a random delay of many link latencies at 80 members, so relays are chosen by
probability. With five relays per neighborhood on every hop, one flood over three hops reached 21 of 39 members: past the
first hop, only the few first-time receivers are candidates. Scaling for that gave 39 of 39 in 17 datagrams.

Comparing the number of neighbors with the number of voters was a wrong test for a single hop. In a forming group the
neighbors are joiners, and a chain never relayed their requests.

## Blobs

Mean time until the last receiver has 25 kB, over eight transfers, by the margin that a request adds for loss:

| Case | 1.5 σ | 2.0 σ | 2.5 σ (chosen) | Bytes at 2.5 σ |
| --- | --- | --- | --- | --- |
| One receiver, 20% loss, idle | 0.69 s | 0.64 s | 0.57 s | 40 kB |
| 79 receivers, 20% loss, idle | 0.52 s | 0.52 s | 0.52 s | 48 kB |
| 79 receivers, 50% loss, idle | 1.28 s | 1.07 s | 0.92 s | 82 kB |
| One receiver, 20% loss, busy | | | 1.25 s | 39 kB |

The busy case is limited by the airtime that gossip leaves. Making gossip yield would slow every member's payments for
one member's catch-up.
