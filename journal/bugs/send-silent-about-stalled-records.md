# send-silent-about-stalled-records

**Found by** an independent tester (a model) of the wallet.

**How it showed.** With money behind a stalled inbox, `send` said "the wallet has 10", and `send all` paid 10 without a word.

**Cause.** Neither looked at `has_stalled_records`.

**Fix.** Both give the caveat, and `all` names frozen coins. `all` is refused if its sync left the balance incomplete for any other reason.

**Test.** `send_says_that_a_stalled_cell_may_hide_more_money` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** `send all` fails in an outage where it used to pay what it knew of.
