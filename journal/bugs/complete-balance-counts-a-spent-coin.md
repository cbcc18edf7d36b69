# A complete balance counted a coin that other software had spent

**Found by** a reviewer (a model) who compared the promises of 0.4.0 and 0.5.0.

**How it showed.** After other software had signed with a coin's key, `sync` and `restore` exited 0 with that coin in the balance. Release 0.5.0 had weakened its promise to allow this.

**Cause.** A sync went by the log alone, and such software logs nothing.

**Fix.** A sync ends by asking after every coin. One that is spent, and that a later reading of the log does not explain, is `lost`. A watch-only copy records that for itself. It now asks after every input of an open intent, so that it takes no coin of a half-written payment for lost. A coin with no answer leaves the sync incomplete, unless its cell is listed as stalled.

**Test.** `no_sync_counts_a_coin_that_other_software_has_spent`, in `crates/wallet/tests/wallet/moments.rs`.

**Cost.** 7 requests for each coin, and a round trip for each 128. A sync with one receipt takes 6 round trips, where it took 5.

**The balance.** The first fix left out `balance` and the served balance, for speed. They now ask too, after their look, and callers of a server share the questions. A command that finds a spent coin says that it is not up to date, and a server records the loss.
That costs the same 7 requests a coin at every call. A watch-only shop has a coin for each sale, so the wait goes on while answers keep coming, to 4 times its length. At 80 ms and 128 coins a round trip, a served balance then has time for about 12,000 coins.
Beyond that it says incomplete, until syncs with the seed have merged them. Events, invoices and payments ask after no more than before. `nor_does_a_look_at_the_balance`, in the same file, shows the fix.
