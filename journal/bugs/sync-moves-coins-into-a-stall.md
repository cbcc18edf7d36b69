# A sync moved healthy coins into a dead cell

**Found by** an independent tester (a model) of a partial fix for [frozen wallets](small-stall-freezes-a-whole-wallet.md). No release had that fix.

**How it showed.** Wallets had 60 coins each from one transaction, and paid nobody. Those that synced before a stall was listed had 18% to 23% frozen, against 8% to 11% for those that synced after.

**Cause.** A sync moved each such coin to a new key, which could lie in the dead cell.

**Fix.** That is undone. It had spread the harm of a stall among wallets, and hardly lessened it.

**Test.** `a_sync_leaves_the_coins_of_one_transaction_where_they_were_paid`, in `crates/wallet/tests/wallet/completeness.rs`.

**Cost.** Coins of one transaction freeze together again, as in 0.5.0.

The same tester found that a sync of over 192 coins moved none apart (`sync-leaves-coins-together`). That went with the moves.
