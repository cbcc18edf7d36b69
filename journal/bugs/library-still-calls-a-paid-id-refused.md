# library-still-calls-a-paid-id-refused

**Found by** an independent tester (a model) of the API, the library and the page.

**How it showed.** A paid id was repeated with another memo, or a paid request under its own id. The error had `is_refusal()`, after which the manual says to take a new id. That paid twice.

**Cause.** The library had no counterpart of the API's 409.

**Fix.** `Error::is_conflict()` holds for both, and `Error::is_refusal()` does not.

**Test.** `the_library_calls_nothing_refused_that_has_been_paid` in `crates/thistle/tests/commands/one_rule.rs`.

**Cost.** A program that repeats until `is_refusal()` must now stop at `is_conflict()` too.
