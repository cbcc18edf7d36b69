# column-nearly-named-memo-is-ignored

**Found by** an independent tester (a model) of release 0.6.0.

**How it showed.** A payout file with a column `Memo/Tag`, `memo (optional)`, or `memo` with a zero-width space, was paid with no memos. An exchange cannot credit such a deposit. The dry run showed no memos either way.

**Cause.** Any column without an exact name was ignored.

**Fix.** A file is refused if such a column has cells, and no row has a memo. A name is near if its letters, without accents and with look-alikes folded, contain "memo" or are one slip from it. "Memory" is spared, since operators' sheets have it. A listing shows each row's memo, or "no memo".

**Test.** `a_column_that_is_nearly_the_memo_is_not_ignored` in `crates/sheets/src/sheet.rs`.

**Cost.** A file with a private column such as `internal memo`, and no memos, must rename it.

**Not chosen.** Taking the column for the memo would send a private note to the recipient. Refusing synonyms such as `note` or `reference` would stop many files that are right.
