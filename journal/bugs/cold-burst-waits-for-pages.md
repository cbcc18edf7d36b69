# A burst from one coin waits for change and for pages (open)

**Found by** the wallet's tests, when they were [carried over to the log](../replaced-wallet-tests.md).

**How it showed.** A wallet with one coin pays 500 times a second, at round trips of 80 ms. In 0.4.0 each payment took under 6 round trips, and under 5 after 0.4 s. Now the slowest takes 8.8, and 7.6 after 0.4 s.

**Cause.** Change is spent only once it is saved, so that [a stall ties up little](../coins-beside-a-stall.md). The second payment thus waits 3 round trips for a coin, and needs 3.5 of its own.
The orders that gather meanwhile outgrow the log's head, and their page costs one more. The first change runs out before the next is saved, so the wait comes again, in shrinking waves.

**Why it is open.** Larger heads would save one round trip, and leave 6.5. The old bound needs change that is spent before it is saved, or a coin that is cut before any order. Neither was tried.

**Test.** `a_cold_burst_at_500_a_second…`, in `crates/wallet/tests/wallet/paying.rs`, has the old bounds, and is expected to fail.
