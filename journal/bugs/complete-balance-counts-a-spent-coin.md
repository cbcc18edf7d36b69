# A complete balance counted a coin that other software had spent

**Found by** a reviewer (a model) who compared the promises of 0.4.0 and 0.5.0.

**How it showed.** After other software had signed with a coin's key, `sync` and `restore` exited 0 with that coin in the balance. Release 0.5.0 had weakened its promise to allow this.

**Cause.** A sync went by the log alone, and such software logs nothing.

**Fix.** A sync ends by asking after every coin. One that is spent, and that a later reading of the log does not explain, is `lost`. A watch-only copy records that for itself. It now asks after every input of an open intent, so that it takes no coin of a half-written payment for lost. A coin with no answer leaves the sync incomplete, unless its cell is listed as stalled.

**Test.** `no_sync_counts_a_coin_that_other_software_has_spent`, in `crates/wallet/tests/wallet/moments.rs`.

**Cost.** 7 requests for each coin, and a round trip for each 128. A sync with one receipt takes 6 round trips, where it took 5.

**What is left.** `balance` and a served balance still ask after no coin, so they count such a coin until a sync or a payment finds it. A watch-only shop has a coin for each sale, and could not ask after them all within a question's patience. `nor_does_a_look_at_the_balance`, in the same file, is expected to fail.
