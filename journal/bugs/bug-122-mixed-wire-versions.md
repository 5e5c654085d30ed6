# Bug 122: two builds half understand each other

**Found by** the operator tester, a model.

**How it showed.** With only the till or only the customer upgraded from 0.2.0, the till took a payment of which the customer never learned.

**Cause.** The encodings of feedback and sync requests changed, and the wire version did not.

**Fix.** The wire version is 4. Its two bits hold 1, which no release has used, so each build drops the other's datagrams and counts them as `unknown_version`.
A new key derivation would have counted them as another group's, which tells an operator nothing.

**Test.** `datagrams_of_earlier_releases_and_of_this_build_are_not_interchangeable`.

**Cost.** All devices of a group must be upgraded together.
