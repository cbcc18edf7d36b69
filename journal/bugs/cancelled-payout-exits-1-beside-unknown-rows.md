# A payout exited 1 although its rows could yet be paid

**Found by** reading the exit codes against their promise: 1 for a refusal, and 3 if a payment may yet be made.

**How it showed.** A run that was cancelled, or ran out of money, exited 1 with rows that were `unknown`. So did a run that was refused for a cancel while an earlier run's batch was stuck.

**Cause.** The exit code followed the failure's `code`, which says why the run ended and nothing of its rows.

**Fix.** A run exits 3 if any row is `unknown`, or if it is turned away while its payout has committed rows. Its `code` stays. `invalid` and `conflict` still exit 1, since a repeat would end the same way.
A repeat after `payout_stopped` lifts the cancel, as it always did. `payout --status` finds out without that.

**Test.** `stalled_payouts::a_cancelled_payout_whose_row_is_stuck_exits_as_one_that_may_yet_pay`.

**Why no check saw it.** When exit 3 came, the tests' `refuses` was widened to accept it, and `checks/` recorded it as 1. Now each test names its code, and `checks/user/exits.py` judges the record.

**The strict tests then found the reverse.** `cancel --for-good` exited 3 for a name that has no payout, or whose payout had paid. Worse, so did two warnings of `send` that a repeat gets past:
that an equal payment is stuck in a stalled cell, and that one of 0.2.0 may have been paid. A script that repeats on 3 would have paid twice. All four now exit 1.

**Not changed.** `node join` pays for a ticket, and exits 1 for every failure. A repeat is always right there.
