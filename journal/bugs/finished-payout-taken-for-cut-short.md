# finished-payout-taken-for-cut-short

**Found by** a developer (a model), with the rule `late_takeover` of `checks/run`.

**How it showed.** A folder with a waiting order refused new rows under `--ignore-unfinished`, because of a payout that another copy had finished. It recorded a takeover of that payout, so the refusal lasted.

**Cause.** The history shows only what is on disk, and `read_archive` did not wait for that. The run saw the booking, and not its payment.

**Fix.** `read_archive` waits for the disk, for all its callers.

**Test.** `the_history_has_what_a_reading_of_the_archive_has_just_found` in `crates/wallet/tests/wallet/copies.rs`, and the drill `finished_elsewhere`, in `drills`. The short runs no longer spare the rule.

**Cost.** Up to 10 ms and one flush for a reading, if the wallet has unwritten changes.

**What is left.** It showed again beside a stalled cell: `checks/run --only savers-stalls-liars` broke `late_takeover` 10 times in one run. The first refusal came 65 s into the stall, and blamed a payout that
another copy had finished 11 s before the stall began. Nothing was paid wrongly. The cause has not been traced; the cell may have hidden that payout's page. Only that run shows it.
