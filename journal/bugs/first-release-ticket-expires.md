# A ticket of release 0.1.0 is lost if its holders go before it is opened (open)

**Found by** the simulator, which lost 454 of 61,068 such tickets. [Today's tickets](../draw.md#churn-voided-paid-tickets) replaced them.

**How it shows.** A join of that release has written its ticket, stops, and is resumed after 5 of the draw's 7 holders have gone. It waits for ever.

**Why no fix is possible.** The position is a hash of secrets whose shares only the holders' keys can open, and a retired node deletes its key. So that draw cannot be opened. It cannot be replaced either. Members of that
release revealed their shares to the joiner and recorded nothing, so a joiner that never looked cannot be told from one that looked and disliked its position. Any rule that gives the first another draw gives the second a free pick.

**Test.** `a_saved_ticket_of_the_first_release_outlives_its_holders`, in `crates/join/tests/join/churn.rs`, is marked as expected to fail.

**How to avoid it.** Finish such a join within a day.
