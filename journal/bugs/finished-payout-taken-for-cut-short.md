# finished-payout-taken-for-cut-short

**Found by** a developer (a model), with the rule `late_takeover` of `checks/run`.

**How it showed.** A folder with a waiting order refused new rows under `--ignore-unfinished`, because of a payout that another copy had finished. It recorded a takeover of that payout, so the refusal lasted.

**Cause.** The history shows only what is on disk, and `read_archive` did not wait for that. The run saw the booking, and not its payment.

**Fix.** `read_archive` waits for the disk, for all its callers.

**Test.** `the_history_has_what_a_reading_of_the_archive_has_just_found` in `crates/wallet/tests/wallet/copies.rs`, and the drill `finished_elsewhere`, in `drills`. The short runs no longer spare the rule.

**Cost.** Up to 10 ms and one flush for a reading, if the wallet has unwritten changes.

## Beside a stalled cell

**How it showed.** `checks/run --only savers-stalls-liars` broke `late_takeover` 10 and 12 times in two runs. An old backup blamed a payout that another copy had finished before the stall.

**Cause.** The copy could read the booking, and not the page that records the payment. It closed the id, found it paid, and wrote into the register that a takeover had. So the refusal outlasted the stall.

**Why it still refuses during the stall.** That copy sees exactly what it sees if the payout was killed after it paid. Then its user may be correcting a row that has gone through, and paying would pay it twice.

**Fix.** The refusal says that a stalled cell hides the payout's end, and nothing is recorded, so it ends with the stall. `late_takeover` judges the other refusals as before, and allows this one only beside a fault.

**Test.** `a_takeover_does_not_record_a_payout_as_cut_short_whose_last_page_is_hidden` in `crates/thistle/tests/commands/stalled_payouts.rs`.

## After a kill in this copy

The run `savers-stalls` of `checks/run --long` broke the rule `late_takeover` once at `7279629`. During a stall, a payout was killed in one copy, and finished with exit 0 in another.
The first copy then ran a new file for the same address with `--ignore-unfinished`. It refused the rows as repeats, and said that 8 payments "that were under way are now paid".
Nothing was paid twice, and `--again` paid the new rows.

**Cause.** The stall had no part in it. With `--ignore-unfinished`, a run stops the batches that other payouts have under way in its folder, and takes one that turns out paid for unreported.
It did so even if the archive, which it had just read, showed that batch as paid.

**A fix that was undone.** The run left such a batch alone. But any copy's sync archives a payment, so [a correction was paid beside a row that no run had reported](synced-copy-disarms-takeover.md).

**Fix.** The archive was the same whether the other copy had reported the rows or only synced. A run now records its report [in the log](../payouts-in-the-log.md), and only a batch with no report counts as cut short.
No one stalled cell hides that record, so the section above no longer applies.

**Tests.** `a_killed_payout_that_another_copy_has_finished_is_not_taken_for_cut_short` and `a_row_that_only_the_sync_of_another_copy_has_seen_paid_is_not_paid_again_corrected` in `crates/thistle/tests/commands/interrupted_payouts.rs`.
