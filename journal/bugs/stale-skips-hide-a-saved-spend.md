# Stale skips hide a saved spend

**Fixed before any release. Found by** an independent tester (a model) of the rules for [lone items](../lone-items.md).

**How it showed.** On 8 real nodes, two liars crowded an honest member and had another copy in chunks. That one then sealed without a saved spend. The spend read as absent, its rival was saved, and an output of each was spent.

**Cause.** A scan skips the ranges in which its neighbour has named a chunk, which is sound only while that neighbour's log is followed without a gap.
An overflow and a waiver each drop entries and rely on a later scan. That scan skipped their range, so the neighbour counted as copied.

**Fix.** At first both forgot that neighbour's skips. Now [there are none](../long-cells.md#chunks-stand-in-for-no-comparison).

**Test.** `an_entry_that_overflows_is_found_again_although_its_range_was_lately_copied_in_chunks`, in `crates/node/tests/node/junk.rs`.
