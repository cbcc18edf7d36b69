# A dead disk's link kept its replacement down

**Found by** an independent tester (a model) of the fixes to nodes and stores.

**How it showed.** The disk of `nodes/1` died, and a join gave its seat to `nodes/2`. `nodes run` took that for a backup.

**Cause.** [A missing node now held its key](backup-folder-runs-while-disk-is-missing.md) against all others.

**Fix.** It ranks as a node that has left does: above its backups, and below a later tenant of its seat.

**Test.** `services::a_dead_disk_keeps_down_no_later_tenant_of_its_seat`.

**Cost.** None.
