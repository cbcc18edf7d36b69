# thousands-point-pays-a-thousandth

**Found by** an independent tester (a model) of payouts, by reading.

**How it showed.** Among commas, `1.500` beside `200` was read as 1.5.

**Cause.** With no telling amount, commas between the cells were taken to imply a decimal point.

**Fix.** That is no longer assumed if an amount is whole and below 1000, or has a point and ends in a zero. Refusing every such file was not chosen: programs write `2.125`.

**Test.** `a_point_that_may_separate_thousands_is_not_taken_for_a_decimal_one` in `crates/sheets/src/sheet.rs`.

**Cost.** Such files need `--decimal`.

**What is left.** A file whose every amount is like `1.234` is read with a decimal point.
