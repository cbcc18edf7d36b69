# send-all-repeats-a-payment-of-the-library

**Open.** Release 0.5.0 has it too.

**Found by** reading, during the fix of [upgrade-denies-an-old-send-all](upgrade-denies-an-old-send-all.md).

**How it shows.** The library, the API or a copy of 0.5.0 pays an amount under an id. `send all` with that id, address and memo exits 0, says what the id has paid, and leaves the rest.

**Cause.** Only `send` logs that an amount was given. Any other payment looks like a sweep of 0.5.0.

**Test.** `all_is_no_repeat_of_an_amount_that_the_library_was_given` in `crates/thistle/tests/commands/one_rule.rs`, expected to fail.

**Tried.** A guess from the history caught most of these. It also denied true repeats and advised a second sweep, which is worse. A note beside every payment of a server was not tried.
