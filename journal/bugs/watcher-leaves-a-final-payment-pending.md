# A watch-only shop called a paid invoice open

**Found by** an independent tester (a model) of upgrades, on real processes.

**How it showed.** An invoice was paid under 0.4.0, and was uncollected at the upgrade. The watch-only server wrote the payer's settles, so the payer's proof passed.
Yet the server said `complete`, showed the invoice as `open` with nothing received, and gave no event.

**Cause.** An old key was credited only after its collection, which takes the seed. Since 0.5.0 it is final before that.

**Fix.** Saved settles are enough for a watch-only wallet. The collection follows from the paid key, so it books the entry and the coin that a copy with the seed will,
and keeps the note posted until that has logged it. `verify` starts from the paid key while that is unspent.

**Keys of version 1** bind no memo, so only the log can give them one, and they stay `pending`. An invoice that such a note names is now `unknown`.
Calling the whole wallet incomplete would let anyone do that to a shop, for one unit, for as long as its seed is offline.

**Tests.** `one_that_was_not_is_made_final_by_a_view_key_and_collected_by_the_seed`, `a_watch_only_copy_credits_an_uncollected_old_key_once` and
`a_watcher_does_not_deny_the_memo_of_a_paid_key_that_binds_none`, in `crates/wallet/tests/wallet`.

**Cost.** One more read in `verify` for each such coin.
