# Stamps of exposed old disks void the real ones (open)

**Found by** an independent tester (a model) of the core.

**How it shows.** Five of seven nodes restart 14 times on old disks, serve no write, and are exposed. When the real stores are put back one node
at a time, most are taken for old copies, and the group stays shut. Stopping all five before the first real store starts avoids it.

**Cause.** Seals raise the old disks' counters past the real ones. They stamp each other, and go on answering with those stamps once exposed.

**Fix.** None has been tried. The first to try: keep seals out of the progress that can void a disk.

**Test.** `voided_disks` in `crates/node`, expected to fail.
