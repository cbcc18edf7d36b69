# The id of a payout of 0.2.0 paid a file with corrected addresses

**Fixed** before 0.7.0 was released. **Found by** an independent tester (a model), who looked for the replacement of each deleted test.

**How it showed.** Release 0.2.0 paid one row of 30 as `payroll`. Its address is corrected, and the file is run as `payroll` again. Release 0.6.0 refused that. The new code paid it, on the real programs.

**Cause.** Such a payout has no items until its own file is run, so its id looked new. The guard knew its rows, but compares only equal addresses.

**Fix.** While a file of 0.2.0 has paid under the id and no run has booked it, new rows need `--again`.

**After 0.7.0.** That release did not record the id, and it can be guessed only for a file that is wholly paid. So the same slip still paid after a half-paid one, if no address was left alike.
Now any new rows need `--again` while a file may be half paid. Running that file ends this, and so does `--waive-old-records`, which is logged for all copies.

**Cost.** A file of exactly 500 or 1,000 rows looks half paid too, so its wallet needs one of those steps.

**Tests.** `a_payout_that_has_the_old_ids_and_no_register_is_known_from_the_history` and `a_file_that_0_2_0_half_paid_is_not_paid_again_with_corrected_addresses` in `crates/wallet/tests/wallet/old_wallets/payouts.rs`.
