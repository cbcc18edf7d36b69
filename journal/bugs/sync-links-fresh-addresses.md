# A sync told a payer whether two addresses have one owner

**Found by** an independent tester (a model) of a partial fix for [frozen wallets](small-stall-freezes-a-whole-wallet.md). No release had that fix.

**How it showed.** A payer paid one unit to each of two addresses in one transaction. If they were of one wallet, its next sync spent one of the coins, as the public audit showed. The payer guessed right 8 times of 8.

**Cause.** A sync moved apart the coins that had come in one transaction.

**Fix.** That is undone. To move only the coins of one address would still show when their owner came online, and [could freeze them](sync-moves-coins-into-a-stall.md).

**Test.** `a_sync_leaves_the_coins_of_one_transaction_where_they_were_paid`, in `crates/wallet/tests/wallet/completeness.rs`.

**Cost.** Coins of one transaction freeze together again, as in 0.5.0.
