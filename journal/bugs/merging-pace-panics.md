# A shop panics as it paces its merges

**Found by** the second [rehearsal](../rehearsal.md), whose top shop died after 8 minutes with "overflow when subtracting durations". It was never released.

**Cause.** The gap between merges has nanoseconds, but the number that were due came from whole microseconds. Rarely that was one too many, and the time left over was negative.
The program had no symbols, so this is by reading: it is the only such subtraction that was new on that path.

**Fix.** The division uses nanoseconds. **Test.** `the_gaps_that_are_due_never_outlast_their_time` in `crates/wallet/src/dispatcher/dust.rs`.
