# The first stalled cell holds a large shop while it reads all its coins

**Fixed** for a running wallet. **Found by** an independent tester (a model) of the limits, by reading. It probably held the top shop of the full size for a minute. Nobody has timed it.

**Cause.** Only a coin's own row names its parents. So the first list of stalled cells made the wallet read every coin, in one turn of its thread.

**Fix.** An online wallet reads 256 coins in each turn. Until it has read them all, it looks at each coin before it offers that to a payment, and no balance is `complete`.

| Other options | Why not |
|---|---|
| An index of coins by their parents' places | Two more writes for each sale, for a rare event, and the same reading once at the upgrade |
| One scan of the table of coins | It also has every coin that was ever spent |

**What stays.** A wallet that is opened during a stall still reads all its coins first. The places take 40 bytes for each coin and each parent.

**Tests.** `the_first_stall_is_applied_in_steps_and_no_frozen_coin_is_offered_meanwhile`, in `crates/books/src/books/coin_tests.rs`, and `a_running_wallet_with_many_coins_finds_all_that_the_first_stall_freezes`.
