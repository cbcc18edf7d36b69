# A newcomer copied in turns while its cells waited

**Found by** a developer (a model), when [more requests from wallets](../the-third-home.md) drew the worlds of `a_newcomer_leaves_every_payment_under_ten_round_trips` anew. It has been shown only on the virtual network.

**How it showed.** Beside two silent members, a payment took up to 12.3 round trips while a node came in. Release 0.7.0 passed the test by the luck of its four seeds.

**Cause.** A long page of a neighbour's log leaves to other pages what they are fetching, and asks its witnesses only after the items have come. It went on so to its last entry.
A note that had been cleared was thus asked of one neighbour after another, a round trip each, while the newcomer's cells waited.

**Fix.** An urgent page counts as long only while much of it is left: over one fetch (128 entries) at a node that is entering a group, and over 32 at any other.

| Code | Seeds | Worlds with a payment of 10 round trips or more | Worst |
|---|---|---|---|
| 0.7.0 | 4 to 63 | 6 | 12.3 |
| Before the fix | 4 to 63 | 4 | 11.6 |
| 32 at every node | 4 to 243 | 1 | 10.4 |
| 128 at every node | 4 to 123 | 0, but a restarted node fetches 24% twice | 9.5 |
| **The fix** | 4 to 243 | 0 | 9.4 |

**Tests.** That test, with its limit and seeds as in 0.7.0, and `so_does_one_that_has_much_left_to_copy`, in `crates/wallet/tests/wallet/handovers.rs`. Without the fix, seeds 6, 16, 38 and 42 fail.

**Cost.** A newcomer may fetch the last batch of a page from several neighbours. A restarted node still fetches under a tenth twice.
