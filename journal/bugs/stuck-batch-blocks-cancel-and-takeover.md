# stuck-batch-blocks-cancel-and-takeover

**Found by** an independent tester (a model) who checked a record of requests.

**How it showed.** A batch was decided just as its cell stalled. `cancel` said that too few nodes had answered, although the log had taken it.
A takeover that corrected another row was refused until a run had shown that batch as paid, which none could.

**Cause.** A decided batch could be reported only as paid.

**Fix.** After a cancel, a dry run lists such rows as `committed`, and that counts as a report. A cancel whose time ends says that the payout is cancelled, and what the late batches wait for.

**Not chosen.** Counting `unknown` as a report: the manual has those rows corrected. Calling the batch paid in the cancel's answer: it may never be, so the API's stays 504, as for a single payment.

**Test.** `a_batch_that_cannot_be_saved_blocks_no_correction_of_the_others` in `crates/wallet/tests/wallet/payouts.rs`.

**Cost.** One more status. Such a cancel still waits out its time.

**Later.** A batch that was refused for one recipient's stalled inboxes did not say whose. The failure now lists those rows.
The test is `a_batch_that_is_refused_for_one_rows_inboxes_names_that_row` in `crates/wallet/tests/wallet/refused_payouts.rs`.
