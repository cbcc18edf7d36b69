# At level 1 a fast clock closes days early

**Open.** **Found by** the author of [closed days](../closed-days.md).

**How it shows.** A copy whose clock is ahead prints a statement up to a day that has not come. It is called complete, and every later payment is dated after that day, at every copy. No money moves.

**Cause.** Nodes tell their date only from level 2. Without it, `close_days` trusts the copy's clock, and a close cannot be undone.

**Left to try.** Close nothing at level 1. Such a network would then have no complete statement at all.

**Test.** `a_fast_clock_closes_no_day_early_at_level_1_either`, in `crates/wallet/tests/wallet/closing/mod.rs`, is expected to fail.
