# A newcomer copies while its cells wait (open)

**Found by** a developer (a model), when [more requests from wallets](../the-third-home.md) drew the worlds of `a_newcomer_leaves_every_payment_under_ten_round_trips` anew. It has been shown only on the virtual network.

**How it shows.** Beside two silent members, a payment takes over 10 round trips while a node comes in. Of seeds 4 to 27, 3 did so with those requests switched off (10.7, 11.4 and 12.3), and 2 with them (10.0 and 11.6).
So the test had passed by the luck of its four seeds.

**Cause.** In the one trace that was read, the newcomer answered nobody for 6.5 round trips. It was reading what its neighbours had logged since its last look, in a chain of fetches and questions to witnesses.
Several of those fetches asked one neighbour after another for notes that had been cleared meanwhile.

**Fix.** None was tried. Fetching a page's batches at once, or passing over cleared notes, would shorten the chain.

**Test.** That test, in `crates/wallet/tests/wallet/handovers.rs`, keeps its limit, tries more seeds, and is expected to fail. Its neighbour still holds a newcomer with an eviction to 12 round trips.
