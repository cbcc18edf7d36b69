# damaged-store-pays-twice

**Found by** an independent tester (a model) of the wallet.

**How it showed.** One flipped bit stopped a `send` just after it had paid. After the advised `sync`, the same command paid again.

**Cause.** The minted id was only in the store, which was set aside.

**Fix.** See [send-all-repeat-pays-again](send-all-repeat-pays-again.md). If the store has no record of the id, its slot is asked. The error names the id, and the notice about a damaged store says that waiting payments are gone.

**Test.** `a_repeat_pays_nothing_although_the_store_was_lost_and_its_memo_is_new` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** As there.
