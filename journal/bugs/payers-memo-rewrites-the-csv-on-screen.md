# payers-memo-rewrites-the-csv-on-screen

**Found by** an independent tester (a model).

**How it showed.** A payer's memo sent cursor codes to the terminal through `history --csv`. JSON passed U+009B and U+202E.

**Cause.** Each output escaped by itself, or not at all.

**Fix.** `thistle_money::text::harmless` writes control and direction characters as `\uXXXX`. Every result, notice and error of a command goes through it, and so does the API's JSON, which keeps its meaning. CSV has no escapes, and results must be read back, so it is escaped only for a terminal.

**Test.** `csv_is_harmless_on_a_terminal_however_it_is_cut_and_unchanged_elsewhere` in `crates/program/src/output.rs`, and `a_memos_codes_reach_no_terminal_and_stay_in_data` in `crates/thistle/tests/commands/served.rs`.

**Cost.** CSV in a file or a pipe has each memo as it is, so `cat` can still show its codes.
