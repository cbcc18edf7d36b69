# A busy inbox blinds the following audit

**Found by** a rehearsal on real machines, at 6,000 payments a second.

**How it showed.** From 11 s into the load, every round of `audit --follow` was incomplete in the zone of the top shop's inbox, and waited 10 s for it. All money that had passed through it stayed unverified, and was judged anew in each round.

**Cause,** found by reading. A page of news ended after about 400 entries of the node's log, of any kind. That inbox adds thousands of notes a second, so its members' pages were nearly empty and never reached the end.

**Fix.** A page now reads on, over up to 8,192 entries, until it has that many spends. It has not been tried on real machines.

**Test.** `one_page_of_news_passes_over_thousands_of_notes`, in the node's tests. It was not seen failing.

**Cost.** One request can have a node read 16 times as many entries, which it charges to the same budget.
