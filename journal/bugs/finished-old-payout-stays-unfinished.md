# A payout of 0.1.0 or 0.2.0 stayed "unfinished" in its first folder

**Found by** an independent tester (a model) of upgrades.

**How it showed.** Such a payout was killed, and finished at another copy after the upgrade. The first folder listed its rows as `collected`, and refused every other payout because that one was unfinished.

**Cause.** The refusal went by the file `unfinished-payout.json` alone, which only a run of the same payout in that folder removed, or a takeover.

**Fix.** The file counts for nothing once the history has all the rows of its digest: the batches run from the first to a short one, or their rows and name give the digest. The next run that pays removes it.
The old rows are then guarded like those of any finished payout.

**Tests.** `a_payout_of_0_2_0_that_has_been_finished_is_too_late_to_cancel_and_holds_up_no_other` in `crates/thistle/tests/commands/upgrade.rs`, and
`a_marked_file_is_finished_only_when_the_history_has_all_its_rows` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** None. A file of 500, 1,000, ... rows whose name is neither booked nor guessed still needs one more run in that folder, which pays nothing.
