# Twin settles pass the allowance

**Fixed before any release. Found by** an independent tester (a model) of the rules for [lone items](../lone-items.md).

**How it showed.** A liar made up settles of a saved spend, for ids that share the true one's first 16 bytes. Each honest node stored 400,000 in 40 s. Listed as marked, they kept a cell unsealed for minutes.

**Cause.** A settle is not charged if its parent is marked, and the parent was named by its short id. Nothing checks a settle's id.

**Fix.** The whole id must be that of the held parent. It costs one lookup for each copied spend.

**Test.** `settles_whose_ids_begin_like_that_of_a_saved_spend_use_up_the_allowance`, in `crates/node/tests/node/junk.rs`.
