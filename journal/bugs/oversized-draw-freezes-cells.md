# One oversized draw froze every cell

**Fixed. Found by** an independent tester (a model) of copying. Release 0.5.0 has it too.

**How it showed.** One lying seat offered each of 8 real nodes a made-up spend of 261,700 bytes, and stopped. After its eviction no cell sealed again, and restarts did not help.

**Cause.** A draw's bytes have no bound of their own. A write is checked for a sound ticket, but a copy was not. An answer that held the item exceeded the largest message, so the same fetch was repeated for ever.

**Fix.** Copying refuses a spend or an admission that is larger than the largest slot, which is what answers leave room for. Such a spend that is already stored is fetched and offered as its signature alone. It can never be marked, and its burn still spreads.

**Tests,** in `crates/node/tests/node/junk.rs`: `a_spend_that_would_not_fit_an_answer_is_not_taken` and the one after it.

**Cost.** A chunk that holds such an old item may still be too large to send. After four tries the rest of its part is copied item by item.
