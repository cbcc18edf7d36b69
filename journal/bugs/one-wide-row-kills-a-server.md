# one-wide-row-kills-a-server

**Found by** an independent tester (a model).

**How it showed.** A file of 140 KB, with a blank row of 60,000 commas, took 20 GiB. Other bodies within 16 MiB took 4 to 6 GiB, and errors quoted them whole. An endless network file took all memory.

**Cause.** Each record was a copy of the CSV reader's buffers, which grow to the widest row. Nothing bounded a row, the rows of JSON, or the batches in memory.

**Fix.** Rows are read into fixed buffers, and keep only their own cells. Rows, other columns and the strings of JSON have limits, and only the first problems are kept. A server drops other columns, refuses a body by its stated length, and gives each token [bounded room](../rights-of-tokens.md). Network files, founders, settings, keys and tokens have at most 4 MiB.

**Test.** `crates/thistle/tests/commands/memory.rs` gives every kind of file and body to programs whose memory is capped.

**Cost.** A payout file has at most a million rows, 65,000 cells or bytes in a row, and 10 million cells in other columns. The dry run of a good file at all those limits took 2.0 GiB, and 2.7 GiB with `--json`.
