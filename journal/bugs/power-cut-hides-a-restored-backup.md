# A power cut can hide a backup that is written back in place (open)

**Found by** an independent tester (a model) of the fixes to stores.

**How it shows.** Seven idle nodes are backed up. The supply is paid, the power fails within seconds, and the backups are copied over the stores. No node says `is_on_copy`, and the supply is paid again. Release 0.5.0 has it too.

**Cause.** The [rename after each sync](backup-restored-in-place-pays-twice.md) is not synced. The cut takes the name back to that of the backup, and with all stores restored no stamp is left.

**A fix, not built.** Sync the folder after each rename. That adds a commit of the file system's journal to every turn that writes, which the store's padded journals exist to avoid.

**Test.** `no_payment_is_acknowledged_before_the_stores_name_for_it_is_durable` is marked as expected to fail.
