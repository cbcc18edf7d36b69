# Each cancel made a wallet slower, for good

**Found by** an independent tester (a model).

**How it showed.** In a wallet that had never made a payout, a cancel took 3 ms of CPU at first, and 1.6 s after 2,200.

**Cause.** Every cancel is also a payout's name. Before the fence, each look at payouts deleted all names and wrote them anew. Each then searched for its number past the deleted ones.

**Fix.** With no bookings of earlier releases, only the names that have changed are written. A whole rebuild counts its numbers itself.

**What is left.** A wallet with such bookings still rebuilds all names, in linear time, until `wallet upgrade`. Lists of payouts read a row for each cancelled id.

**Test.** `a_cancel_reads_no_more_after_many_than_after_few` in `crates/wallet/tests/wallet/cancels.rs`.
