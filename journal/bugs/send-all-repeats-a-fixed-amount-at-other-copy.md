# send-all-repeats-a-fixed-amount-at-other-copy

**Found by** an independent tester (a model) of the record of clients' requests.

**How it showed.** After `send ADDRESS 1 --id X`, `send ADDRESS all --id X` exited 0 at another copy, and left the rest.

**Cause.** [Only the first folder](send-all-repeats-a-fixed-amount.md) knew that an amount had been given.

**Fix.** `send all --id` logs an attachment that says so, ahead of its intent. Without one, `all` is a repeat only if the history shows that the wallet had no more at the time, which covers what 0.5.0 sent.

**Test.** `all_repeats_at_any_copy_only_what_was_the_whole_balance` in `crates/thistle/tests/commands/one_rule.rs`.

**Cost.** About 20 bytes and the id, in the log. Without the attachment, two passes over the history.

**What remains.** The repeat of an `all` of 0.5.0 that left frozen coins behind is refused, with the amount that its id has paid.

**Considered.** A mark in the intent would stop copies of 0.5.0. A lack of change proves nothing, since an amount may take one coin whole.

The guess from the history was wrong both ways, and was [deleted later](upgrade-denies-an-old-send-all.md).
