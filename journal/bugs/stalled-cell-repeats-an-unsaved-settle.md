# A stalled cell repeats a settle that is not saved (open)

**Found by** the design of [what a stalled cell answers](../../docs/promises.md#what-a-stalled-cell-answers).

**How it shows.** Three members mark a settle, and the cell stalls. A spend of its output is then saved, against promise 4. No money is made.

**Cause.** An unsealed member cannot tell a saved settle from a marked one. To answer for neither would freeze every coin that the cell has paid.

**Test.** `no_child_passes_on_a_settle_that_only_three_members_have_marked`, in `crates/node/tests/node/stalled_parents.rs`, is expected to fail.
