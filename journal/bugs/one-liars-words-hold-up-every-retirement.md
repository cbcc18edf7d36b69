# One liar's words hold up every retirement

**Fixed. Found by** an independent tester (a model) of liars.

**How it showed.** A liar listed 200,000 words, and was evicted. An honest node's retirement had not ended after 700 s.

**Cause.** Each word opens a case, which only a mark closes. `Rulings::awaits` holds every leaver for two passes over all cases, at 640 a second.

**Fix.** Words and claims of marks are [lone items](../lone-items.md), so a liar opens only as many cases as its allowances hold. The tester's retirement now takes 2 s.
A liar that uses them up every day still lengthens the passes, by some thousands of cases a day.

**Rejected.** The wait cannot simply go, since it keeps a true case from being buried until its witnesses have left.
Closing a case that is ruled unsaved needs a new level, since a neighbour that still lists the words would open it again.

**Tests,** in `crates/node/tests/node/junk.rs`: `words_with_no_record_behind_them_hold_up_no_retirement` and `marks_on_made_up_settles_hold_up_no_retirement`.

**Cost.** See [the design](../lone-items.md#what-it-costs).
