# One liar's words stop the network

**Open. Found by** an independent tester (a model) of liars.

**How it showed.** One of 9 nodes listed 1.4 million made-up words in 28 s, and was killed. Payments failed for minutes, since a seal waits until the others' logs are copied.

**Cause.** Replication stores and relays one neighbour's unproven items without bound. A word was the cheapest: it needed no record and no fetch, and was not paced.

**An attempt, not in the product.** It is in `experiments/unproven/attempt.patch`. The tester's scripts pass with it, but the tests of `old_draws.rs` had to plant fewer words, and no tester has tried it. A listed word is taken only beside its spend's record, or a burn of its key. If that is lacking, it is fetched from the lister, at the pace of any fetch. If the lister has none, the word is dropped.
No needed word is lost: `Doubts::weigh` makes a word only after storing the record, and a record goes only with its cell.

**What it leaves.** A liar can make up the record too. It lists marked settles, and each leaves a word. Beside one unmarked record it can name any number of speakers, and beside a burn any number of transactions, unpaced. Words that are already stored stay, and pass on in chunks.

**Design.** The quota of [one-liar-fills-its-neighbours-disks](one-liar-fills-its-neighbours-disks.md), with words counted in it.

**Rejected.** Dropping a word at once if its record is not here: a log and a comparison are read together, so an honest word can come first. Taking only speakers of known groups: a newcomer does not know the group that saved the spend.

**Tests,** in `crates/node/tests/node/junk.rs`. `words_with_no_record_behind_them_are_not_copied` and `marks_on_made_up_settles_leave_a_bounded_number_of_words` are expected to fail.

**The attempt's cost.** One round trip for a word that comes ahead of its record. No new level.
