# Bug 3701: a restored customer showed `left` with a pending purchase

- **Found by** the device simulation, in seed 530001548.
- **Sequence.** A customer pays and leaves, and restores a backup in which the purchase is pending. It installs a checkpoint, and gets its history before the blocks after that checkpoint.
- **Symptom.** It turns its radio off in `left`, and the applied purchase reads pending until a wake or a restart.
- **Cause.** The history emptied the outbox, which was all that `left` required. The wait for the reported log applied only to a node that had finished its sync.
- **Fix.** A node that has not finished its sync does not show `left` while it withholds a result.
- **Test.** `customer_shows_left_only_with_the_result_of_its_purchase`. One of its 32 patterns of loss fails without the fix.
- **Cost.** A device that loses contact at that moment stays in `catching_up` or `leaving` until it hears the group or restarts.
