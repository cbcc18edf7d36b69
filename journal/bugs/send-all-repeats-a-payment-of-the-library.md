# send-all-repeats-a-payment-of-the-library

**Found by** reading, during the fix of [upgrade-denies-an-old-send-all](upgrade-denies-an-old-send-all.md).

**How it showed.** The library or the API paid an amount under an id. `send all` with that id, address and memo exited 0, said what the id had paid, and left the rest.

**Cause.** Only `send` logged that an amount was given. Any other payment looked like a sweep of 0.5.0.

**Fix.** The wallet notes it for every order. The intent carries it behind its list of lives, where 0.5.0 does not look. `send` no longer writes attachments.

**Tests.** `all_is_no_repeat_of_an_amount_that_the_library_was_given` in `crates/thistle/tests/commands/one_rule.rs`, and `remarks_follow_the_lives_in_their_list` in `crates/wallet/src/formats.rs`.

**Cost.** A byte of log and a row in the store for each id.

**What cannot be fixed.** Release 0.5.0 logs the same bytes for `all` and for the amount that it stood for. So `all` still repeats what that release paid, and says how much that was.
It does so too in a folder that read the intent before its upgrade.

No other trace tells them apart. Give 5 from a balance of 105, or sweep 5 while a deposit of 100 arrives: the intent, its coins and the history can be the same. The sweep's repeat must succeed, so the other's does.

**Tried before.** A guess from the history. It denied true repeats and advised a second sweep, which is worse.

`an_amount_that_0_5_0_paid_is_not_taken_for_all` in `crates/wallet/tests/wallet/requests.rs` is expected to fail.
