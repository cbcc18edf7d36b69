# A ticket of release 0.1.0 is lost if its holders go before it is opened (a limit)

**Found by** the simulator, which lost 454 of 61,068 such tickets. [Today's tickets](../draw.md#churn-voided-paid-tickets) replaced them.

**How it shows.** A join of that release has written its ticket, stops, and is resumed after 5 of the draw's 7 holders have gone. It waits for ever.

**Why no fix is possible.** The position is a hash of secrets whose shares only the holders' keys can open, and a retired node deletes its key. So that draw cannot be opened. It cannot be replaced either. Members of that
release revealed their shares to the joiner and recorded nothing, so a joiner that never looked cannot be told from one that looked and disliked its position. Any rule that gives the first another draw gives the second a free pick.

So does a refund, or a position made of anything else. Nor can the favour be kept to old tickets: a record bears no date, and anyone can write such a ticket today. Holders cannot be held back for it either,
since they store nothing and the ticket has only a digest of the draw.

**The proof was checked** by a model that did not write it, and holds. It rests on two facts. Two shares say nothing about a secret, so with 5 holders gone nobody can compute the position. And the network's state is the same
whether or not the joiner has seen it, which the second test below shows. One step is weaker than it reads: nodes could refuse *new* tickets of that form. That would not help, since those who
wrote one earlier and looked would still get their second draw. A holder that has only [left its seat](../keyring.md) has not gone: its key opens its shares on any machine.

**Tests.** `a_saved_ticket_of_the_first_release_whose_holders_have_gone_gets_no_second_draw`, in `crates/join/tests/join/churn.rs`, pins the limit. Beside it, `opening_a_ticket_of_the_first_release_leaves_no_record` opens
one, and finds every node's records unchanged. In the source of 0.1.0, the function that reveals has no write access to the store.

**How to avoid it.** Finish such a join within a day.
