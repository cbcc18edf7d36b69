# long-id-hides-a-plans-rows

**Found by** an independent tester (a model).

**How it showed.** A payout's id of 1,000 bytes wrapped into lines like the signer's own, and pushed the plan's true row off the screen.

**Cause.** The whole id was printed, with its runs of spaces.

**Fix.** `Quoted` shows at most 80 characters of an id or a memo, escapes included, and no two spaces together. The largest rows come last, so that small ones cannot push them off either.

**Test.** `a_quoted_text_is_short_and_has_no_run_of_spaces` in `crates/money/src/text.rs`, and `no_id_memo_or_small_row_pushes_the_largest_row_off_a_console` in `crates/signing/tests/signing.rs`.

**Cost.** Only `--json` shows a long id whole.
