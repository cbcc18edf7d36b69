# send-all-repeat-pays-again

**Found by** an independent tester (a model) of the wallet.

**How it showed.** A `send all` with no id was cut short, and more money came in. Its repeat paid both sums, and reported only the second.

**Cause.** The minted id was stored under the amount, and the repeat worked out a new amount before it looked.

**Fix.** One rule for the family: every `send` is kept in a synced file beside the store (`crates/wallet-cli/src/untold.rs`), with what the user typed, from before the wallet hears of it until its outcome has been written out. A command reads those files before any sync. The wallet no longer stores minted ids, but still honours those of 0.3.0.

**Test.** `a_repeat_of_send_all_means_the_first_amount` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** Three fsyncs for each `send`, in place of one for a `send` with no id. A `send` with an id that was never told also makes one later `send` with no id, of the same amount to the same address, say "already paid". `Wallet::mint_id` takes a patience, and its caller keeps the id.

**Considered and left.** One file for all sends would let one damaged byte hide them all. Keeping only sends with no id would have left `request-repeated-without-id-pays-twice` and `sync-drops-waiting-payment-silently` to other mechanisms.
