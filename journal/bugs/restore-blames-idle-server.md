# A restore blamed a server that only received

**Found by** an independent tester (a model).

**How it showed.** A restore beside a shop with 30,000 payments exited 1, and said that another copy was paying faster than it could follow.

**Cause.** A restore walked from each coin to the next, and raced the server's merges.

**Fix.** A restore reads [the log](../events-without-an-order.md) up to a head of its own, and walks nowhere.

**Test.** `steady_trade_on_many_coins_leaves_a_balance_complete_and_a_restore_whole`.
