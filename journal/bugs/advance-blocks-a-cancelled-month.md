# An earlier advance has the repeat of a cancelled month refused

**Fixed** in 0.7.0, by [payouts as objects](../payouts-as-objects.md). The guard counts only what was paid since the cancel.

**Test.** `a_correction_of_an_unbooked_payout_keeps_its_id_so_the_old_file_is_refused_and_next_month_paid` in `crates/wallet/tests/wallet/amendments.rs`.

**Cost.** None.

## Up to 0.6.0

The code and the tests that follow are gone.

**Found by** an independent tester (a model) of the last fixes.

**How it showed.** `2027-03-advance` pays the staff. Later `2027-03`, with other amounts and memos, times out before its booking, and is cancelled and repeated. All its rows are refused.

**Cause.** [The fix of a double payment](takeover-of-an-unbooked-payout-ends-nothing.md) takes any payout to the same people, whose name begins with the cancelled one, for its correction. It does not ask which came first.

**No fix was tried,** for lack of time. It would compare the places of the cancel and the other booking in the log. The fix that caused it stays, since the old bug paid twice.

**Test.** `an_advance_from_before_its_cancel_is_no_correction`, in `crates/wallet/src/payout/edit_tests.rs`, is expected to fail.
