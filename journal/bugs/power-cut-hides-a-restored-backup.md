# A power cut can hide a backup that is written back in place

**Found by** an independent tester (a model) of the fixes to stores.

**How it shows.** Seven idle nodes are backed up. The supply is paid, the power fails within seconds, and the backups are copied over the stores. No node says `is_on_copy`, and the supply is paid again. Release 0.5.0 has it too.

**Cause.** The [rename after each sync](backup-restored-in-place-pays-twice.md) is not synced. The cut takes the name back to that of the backup, and with all stores restored no stamp is left.

**Fix.** The thread that writes a frame also renames the file and syncs the folder, so a sync is complete only after that.

**Test.** `no_payment_is_acknowledged_before_the_stores_name_for_it_is_durable`.

**Cost.** A commit of the file system's journal in every sync of a node. On a quiet virtual disk with ext4, 200 renames with that `fsync` took a median of 0.16 ms, beside 0.11 ms for the `fdatasync`. Wallets pay nothing.

**Rejected.** Syncing only the first rename after 250 ms of quiet is cheaper, but adds a timer and leaves a window.
