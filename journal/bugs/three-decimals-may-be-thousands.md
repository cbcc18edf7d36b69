# three-decimals-may-be-thousands

**Open.** **Found** while fixing [thousands-point-pays-a-thousandth](thousands-point-pays-a-thousandth.md).

**How it shows.** Among commas, a file whose every amount is like `1.234` is read with a decimal point. If thousands were meant, each row gets a thousandth.

**Cause.** Nothing in the file tells the two apart, and programs write decimals so.

**Not chosen.** Demanding `--decimal` would stop a program's payout whenever all its amounts happen to have three decimals.

**Test.** `a_file_whose_every_point_may_separate_thousands_is_refused` in `crates/sheets/src/sheet.rs`, which is expected to fail.
