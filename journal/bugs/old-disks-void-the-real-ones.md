# Stamps of exposed old disks voided the real ones

**Found by** an independent tester (a model) of the core.

**How it showed.** Five of seven nodes restarted 14 times on old disks, served no write, and were exposed. When the real stores were put back one node
at a time, most were taken for old copies, and the group stayed shut.

**Cause.** The seal after each restart wrote the duties, and so raised the old disks' counters past the real ones. They stamped each other with those.

**Fix.** Duties are written, and count as progress, only if a restart would come to something else than from those on the disk. A restart owes its last view anyway,
so sealing in that view again is no change. The safety argument is untouched: a copy from before such a seal starts in exactly the state of one from after it.
Keeping all seals out would not do, since a first seal makes a node a custodian, and one in a new view binds it.

A store's first run now counts by itself, [once its jury has passed it](first-stamp-saved-late.md). Only its first seal had told it from [a founder's image that never ran](founder-first-disk.md).

**Test.** `voided_disks` in `crates/node`.

**Cost.** None. A restart needs one fsync less.

**What remains.** Restored files [take no writes](../copied-stores.md), and leave no stamps. Snapshots of whole disks that have taken writes or followed a change of view, and have passed the real ones' counters, still void them. Each side then holds
promises that the other lacks, so the real disk is rightly an old copy too.
