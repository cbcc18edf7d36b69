# One liar's words hold up every retirement

**Open in part. Found by** an independent tester (a model) of liars.

**How it showed.** A liar listed 200,000 words, and was evicted. An honest node's retirement had not ended after 700 s.

**Cause.** Each word opens a case, which only a mark closes. `Rulings::awaits` holds every leaver for two passes over all cases, at 640 a second.

**Fixed.** Words with no record open no case: see [one-liars-words-stop-the-network](one-liars-words-stop-the-network.md).

**Still open.** Marks on made-up settles open as many. The wait cannot simply go, since it keeps a true case from being buried until its witnesses have left.

**Design.** A quota for each neighbour bounds the pass. Closing a case that is ruled unsaved, with its words, would empty it. That needs a new level, since a neighbour that still lists the words would open the case again.

**Tests,** in `crates/node/tests/node/junk.rs`. `words_with_no_record_behind_them_hold_up_no_retirement` passes. `marks_on_made_up_settles_hold_up_no_retirement` is expected to fail.
