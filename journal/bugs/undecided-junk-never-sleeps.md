# A note with an undecided parent never leaves the store (open)

**Found by** a tester (a model), as a lead, and shown on the virtual network.

**How it shows.** Junk notes should leave the store after 30 days. One whose parent [reads as undecided](undecided-junk-stops-a-shop.md) stays for as long as that lasts, which takes a member that keeps its seat and answers no reads.
It costs its row, and half a second in each look. No answer is wrong.

**Cause.** Only the row remembers that a whole time-out has left the parent undecided. Without it each look would wait out that time-out again, and not be complete.

**Why it is open.** No fix was built. Giving every dormant note only half a second would let a slow group hide a late payment from a complete balance. A row for each such note is what the store has now.

**Test.** `a_note_with_an_undecided_parent_leaves_the_store_after_30_days`, in `crates/wallet/tests/wallet/troubling_notes.rs`, is expected to fail.
