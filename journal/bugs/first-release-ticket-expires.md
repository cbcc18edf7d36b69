# A ticket of release 0.1.0 is lost if its holders go before it is opened (open)

**Found by** the simulator, which lost 454 of 61,068 such tickets. [Today's tickets](../draw.md#churn-voided-paid-tickets) replaced them.

**How it shows.** A join of that release has written its ticket, stops, and is resumed after 5 of the draw's 7 holders have gone. It waits for ever.

**Why no fix is possible.** The position is a hash of secrets whose shares only the holders' keys can open, and a retired node deletes its key. So that draw cannot be opened. It cannot be replaced either. Members of that
release revealed their shares to the joiner and recorded nothing, so a joiner that never looked cannot be told from one that looked and disliked its position. Any rule that gives the first another draw gives the second a free pick.

So does a refund, or a position made of anything else. Nor can the favour be kept to old tickets: a record bears no date, and anyone can write such a ticket today. Holders cannot be held back for it either,
since they store nothing and the ticket has only a digest of the draw.

**Test.** `a_saved_ticket_of_the_first_release_outlives_its_holders`, in `crates/join/tests/join/churn.rs`, is marked as expected to fail. Beside it, `opening_a_ticket_of_the_first_release_leaves_no_record` opens
one, and finds every node's records unchanged. In the source of 0.1.0, the function that reveals has no write access to the store.

**How to avoid it.** Finish such a join within a day.
