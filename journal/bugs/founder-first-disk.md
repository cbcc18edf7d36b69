# A founder's first store was trusted at once

**Found by** an independent tester (a model) of groups.

**How it showed.** Three founders came back from a power cut on images taken between `node found` and the first `run`, a few
seconds before two members that had missed a payment. The five sealed. A restored wallet called its balance complete without the
payment, and the same coin then became final at a second recipient.

**Cause.** A store that had never run counted as confirmed without any juror's answer, so that a launch need not wait. It then asked
only three more times, within 0.7 s. But nothing on a disk can show that no copy of it has run.

**Fix.** The shortcut is gone: a founder waits for 4 jurors like any other node. The cut-off went with
[late-juror-never-asked](late-juror-never-asked.md).

**Test.** `old_disks::founders_that_go_back_to_the_stores_that_never_ran_keep_their_group_shut` in `crates/node`.

**Cost.** One round trip at a founder's first start. Until 4 of its jurors run, it shows `starting` and not `member`. It could seal nothing before then anyway.
