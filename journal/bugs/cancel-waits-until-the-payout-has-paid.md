# cancel-waits-until-the-payout-has-paid

**Found by** an independent tester (a model) of payouts.

**How it showed.** `cancel`, in the folder of a running payout, waited while all 40,000 rows were paid.

**Cause.** It queued for the folder's lock, and nothing told the run.

**Fix.** Once it has the passphrase, `cancel` leaves its id in a locked file beside the store. A `payout`, `send` or `sync` that holds the folder looks there, and begins the cancel itself. The `cancel` then gets the folder, and gives its answer as before.

**Test.** `a_cancel_stops_the_run_that_holds_its_folder` in `crates/thistle/tests/commands/payout_answers.rs`.

**Cost.** A look at a folder every 20 ms, and a second record of the cancel.

**Not chosen.** Failing at once with advice stops nothing. Having the run exit for any waiting cancel lets the cancel of one payment interrupt a payout. The files of unfinished cancels outlive their command, so a cancel that a server had turned away would act later.
