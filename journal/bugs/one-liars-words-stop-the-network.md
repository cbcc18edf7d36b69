# One liar's words stop the network

**Fixed. Found by** an independent tester (a model) of liars.

**How it showed.** One of 9 nodes listed 1.4 million made-up words in 28 s, and was killed. Payments failed for minutes, since a seal waits until the others' logs are copied.

**Cause.** Replication stored and relayed one neighbour's unproven items without bound. A word was the cheapest: it needed no record and no fetch, and was not paced.

**Fix.** [Lone items](../lone-items.md) are put off beyond an allowance. A word gets none until its spend's record is here. Words that are already stored stay.

**Attempts.** Fetching each word's record from its lister passed the tester's scripts, but a liar can make up the record too.
Dropping a word whose record is not here would lose an honest one that came first. Taking only speakers of known groups fails at a newcomer, which does not know the group that saved the spend.

**Tests,** in `crates/node/tests/node/junk.rs`: `words_with_no_record_behind_them_are_not_copied`, `marks_on_made_up_settles_leave_a_bounded_number_of_words` and `junk_that_honest_nodes_relay_stops_no_handover`.

**Cost.** See [the design](../lone-items.md#what-it-costs).
