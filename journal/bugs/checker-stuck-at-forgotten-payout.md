# checker-stuck-at-forgotten-payout

This was a bug of the checker.

**Found by** a developer (a model), in the run `upgrade` of `checks/run`, from 0.2.0. It shows in few runs.

**How it showed.** A payout with `--ignore-unfinished` was refused on every try, as paid by "a payout made with Thistle 0.2.0 or earlier".

**Cause.** Shown on real processes: 0.2.0 is killed, its folder is copied, and it is killed again after it has paid. After the upgrade a takeover in the copy finds the batch paid, and unreported.
From then on such runs to that address need `--again`, as the manual says, and with it they pay. The checker's users follow that advice, but knew the refusal only by a payout's `--id`.

**Fix.** They know it by this name too. The rules `takeover` and `late_takeover` now judge it: it needs a takeover of an unfinished payout that an earlier release ran, or whose booking a stall may hide.

**Test.** `test_a_correction_of_a_forgotten_payout_needs_an_earlier_release` in `checks/tests/test_payouts.py`.
