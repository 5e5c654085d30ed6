# Bug 2780: members that lacked a forker's uncited events never finished a block

- **Found by** seed 13 of `random_faults_and_attacks_converge_by_sync_alone`, after other changes had redrawn it. Three of five honest voters were at height 53 and two at 45, for good.
- **Cause.** Since bug 429 a server omits an exposed forker's events that no other voter cites. Such events had decided the blocks of those that were ahead.
- **Fix.** A strict request from a member below the server's height gets them too.
- **Test.** That seed, which converges with the fix. It is not a directed test, so a later change can redraw it.
- **Cost.** Those events, in a sync whose first attempt has failed.
