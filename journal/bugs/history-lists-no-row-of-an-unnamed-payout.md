# `history --payout` listed nothing for a payout that was given no `--id`

**Found by** an independent tester (a model).

**How it showed.** `payouts` listed the id `file-…`, and `history --payout` with it gave an empty list.

**Cause.** The history knew only the ids that users had given.

**Fix.** It has every payout's id, so the `payout` column of such rows is no longer empty.

**Test.** `the_history_lists_a_payout_that_was_given_no_id_under_the_one_it_got` in `crates/thistle/tests/commands/payout_stories.rs`.
