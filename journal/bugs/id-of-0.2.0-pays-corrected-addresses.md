# The id of a payout of 0.2.0 paid a file with corrected addresses

**Fixed** before 0.7.0 was released. **Found by** an independent tester (a model), who looked for the replacement of each deleted test.

**How it showed.** Release 0.2.0 paid one row of 30 as `payroll`. Its address is corrected, and the file is run as `payroll` again. Release 0.6.0 refused that. The new code paid it, on the real programs.

**Cause.** Such a payout has no items until its own file is run, so its id looked new. The guard knew its rows, but compares only equal addresses.

**Fix.** While a file of 0.2.0 has paid under the id and no run has booked it, new rows need `--again`.

**Cost.** That release did not record the id, and it can be guessed only for a file that is wholly paid. So the same slip still pays after a half-paid one, if no address is left alike.

**Test.** `a_payout_that_has_the_old_ids_and_no_register_is_known_from_the_history`.
