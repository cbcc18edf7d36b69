# three-decimals-may-be-thousands

**Found** while fixing [thousands-point-pays-a-thousandth](thousands-point-pays-a-thousandth.md).

**How it showed.** Among commas, a file whose every amount was like `1.234` was read with a decimal point. If thousands were meant, each row got a thousandth.

**Cause.** The point was assumed unless some amount spoke against it.

**Fix.** It now needs evidence: an amount such as `2.5` or `2000`, the columns of a results file, or a request for that amount in the row.
A results file with `1.125` and `200` had been refused, and is read again.

**Tests.** `a_file_whose_every_point_may_separate_thousands_is_refused` and `three_decimals_are_read_in_results_and_beside_a_request_for_them` in `crates/sheets/src/sheet.rs`.

**Cost.** A program whose amounts may all have three decimals must pass `--decimal point`, or write six.
