# takeover-of-paused-run-pays-twice

**Found by** an independent tester (a model) of payouts.

**How it showed.** A paused run woke after another copy had taken its rows over, and paid 1,000 of them again.

**Cause.** A takeover only cancelled the old ids, and each later batch of the old run asked for its id anew.

**Fix.** A takeover closes every unpaid id of the old payout for good, in the id's own slot, so a paused run needs no check. It then plans again with what it found, and records the ids' fates on a new kind of register page. A payout with a closed id is refused. Taking over from 0.2.0's marker file closes that payout's first unpaid id.

**Test.** `a_paused_payout_and_its_takeover_never_both_pay` in `crates/thistle/tests/commands/interrupted_payouts.rs`. The race test in `crates/wallet-cli/src/payout/races.rs` interleaves plans, closings, pages and payments.

**Cost.** One more page for each takeover, which 0.3.0 refuses to read. `--ignore-unfinished` now ends any unfinished payout that shares an address, so it is no flag to pass by habit. The users of `checks/user`, who do, go on under a new id when they are told of a takeover.

**Considered and left.** Writing the page before closing needs a second page to say that the closing is done, or every later run must ask those ids again. Closing only payouts with *like* rows would spare an unrelated bonus, but leave a row open whose amount and memo were both corrected.
