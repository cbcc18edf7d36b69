# library-calls-paid-id-refused

**Found by** an independent tester (a model) of shops and the library.

**How it showed.** A repeat with a wrong `after_refusal` had `is_refusal()`, while its order went on. The program took a new id, and paid twice.

**Cause.** Invalid input counted as a refusal, though it looks nothing up and stops nothing.

**Fix.** It is no refusal, and says "This request paid nothing". `Error::is_invalid` tells it from an unknown outcome. `send` checks its terms before it records anything.

**Test.** `a_slip_in_the_repeat_of_a_paid_id_is_no_refusal` in `crates/thistle/tests/commands/one_rule.rs`.

**Cost.** A program that repeats every call that is no refusal must now stop at `is_invalid()`.
