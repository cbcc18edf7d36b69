# A first tap hits the row that has just moved under the finger (open)

**Found by** the author (a model) of [the rule for taps](../one-rule-for-taps.md).

**How it shows.** A contact that another copy adds shifts the list while a finger is on its way. The tap then fills in the form for that contact, and names it.

**Cause.** The rule sees taps, and not the aim before the first.

**Test.** `a_first_tap_does_not_hit_a_row_that_has_just_come_under_the_finger`, in `lab/thistle-lab/tests/shop/page_taps.rs`, is expected to fail.
