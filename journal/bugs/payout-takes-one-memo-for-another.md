# A payout took one memo for another

**Found by** an independent tester (a model).

**How it showed.** The deposit tags `100530` and `134363` share a mark. An amendment that kept one paid the other, and a file with one approved a proposal with the other.

**Cause.** Rows were matched to items by marks, which have 32 bits of the memo. Only a wallet with desks compared the memos too.

**Fix.** An item that has its terms is matched by a whole hash of them. Marks remain for the items of earlier releases, and for the guard, which only refuses. The desks' own comparison is gone.

**Cost.** One more hash for each row and item of a check.

**Test.** `two_memos_with_one_mark_are_two_rows` in `crates/payout-rules/tests/rules/amendments.rs`.
