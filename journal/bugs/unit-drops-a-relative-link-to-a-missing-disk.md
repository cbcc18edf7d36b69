# The unit named a missing disk by a path that systemd ignores

**Found by** an independent tester (a model) of the fixes to the page and the operator's tools.

**How it showed.** For a relative link to a missing disk, `nodes service` printed a path with `..` in it.

**Cause.** A regression of [an earlier fix](failing-node-blocks-the-upgrade-from-0.5.0.md), which took the link's text as it was.

**Fix.** As much of the path as exists is made canonical.

**Test.** `the_unit_names_a_missing_disk_by_a_plain_path`.

**Cost.** None.
