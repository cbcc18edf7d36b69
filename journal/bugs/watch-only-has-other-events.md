# A watch-only server can have a `matched` event that other copies lack (a limit)

**Found by** an independent tester (a model) of the API, the page and the browser wallet.

**How it shows.** A part payment comes, and its invoice is made before a copy with the seed has logged it. The watch-only server tells of the payment with no invoice, and then that the terms fall short, in a `matched` event.
The other copies tell of the payment with its invoice. Up to 0.6.0 each then answered 409 to the other's `next`. No credit and no completion differs.

**Cause.** A watch-only server cannot log the payment that it has told of, so the log may get the terms first.

**Why no fix keeps the promises.** The watcher must tell of the payment with the seed offline, and no invoice exists then. When the terms come, it must say that the part counted.
It writes nothing, so a copy that finds terms and payment together sees just the same as if the watcher had been slower, and had told of both at once. No rule of that copy can match both lists, unless every first part gets a `matched` event.

| Option | Why not |
|---|---|
| The watcher drops that event | Its own shop never hears that the part counted, which is worse |
| Every first part gets one | It changes the events of every shop, and of rebuilt books. With two early parts the order still differs |
| The watcher waits for the log | No events while the seed is offline, [as for dates](one-event-has-two-bodies.md) |

**What is fixed.** [No cursor counts that event, and `order=log` has the same events everywhere](../events-in-the-logs-order.md).

**Test.** `books_that_learn_of_a_part_before_and_after_its_terms_have_the_same_events`, in `crates/serve/src/books/tests.rs`, is expected to fail.
