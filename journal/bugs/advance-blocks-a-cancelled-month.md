# An earlier advance has the repeat of a cancelled month refused

**Open.** No release had it. No money is lost, and `--again` pays.

**Found by** an independent tester (a model) of the last fixes.

**How it shows.** `2027-03-advance` pays the staff. Later `2027-03`, with other amounts and memos, times out before its booking, and is cancelled and repeated. All its rows are refused.

**Cause.** [The fix of a double payment](takeover-of-an-unbooked-payout-ends-nothing.md) takes any payout to the same people, whose name begins with the cancelled one, for its correction. It does not ask which came first.

**No fix was tried,** for lack of time. It would compare the places of the cancel and the other booking in the log. The fix that caused it stays, since the old bug paid twice.

**Test.** `an_advance_from_before_its_cancel_is_no_correction`, in `crates/wallet/src/payout/edit_tests.rs`, is expected to fail.
