# `node moved` accepted a stale copy of a store of 0.5.0

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Running nodes of 0.5.0 were copied, paid, and crashed. `node moved --yes` of 0.6.0 passed each copy and voided the real store. Coins paid twice.

**Cause.** The original's progress was read from `synced.N` alone, which 0.5.0 does not keep.

**Fix.** The original's head counts too. And every copy notes how many syncs it came with, and not only one that had such a file.

**Test.** `only_an_up_to_date_copy_supersedes_an_original_that_was_not_followed`, in `crates/store/tests/restores.rs`.

**Cost.** An original whose head cannot be read needs `--original-is-gone`.

**What rests on the operator's `--yes` alone.** A copy that 0.5.0 has itself synced on, and one from the last seconds before a power cut under 0.5.0, which leaves the head behind.
