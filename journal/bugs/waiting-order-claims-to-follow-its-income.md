# An order that had waited still claimed to follow its income

**Found by** a reviewer (a model) of [a fix](complete-balance-below-all-the-wallet-ever-had.md), as a lead, and shown on the virtual network. No release had that fix.

**How it showed.** Under ceaseless trade, a shop's order waited for change. The shop was paid 100 meanwhile, missed the push, and then paid 100. Another copy that read only the log showed a complete 0, although the wallet never had under 100.

**Cause.** The intent's flag rested on a listing from when the order was made, however long ago.

**Fix.** Release 0.6.0 gave an intent the flag only within 2 s of that listing, so a reader could still lack the income of those 2 s.
Now no intent has the flag, and a payer [tells of a moment afterwards](../income-afterwards.md).

**Test.** `an_order_that_has_waited_since_its_listing_leaves_readers_to_list_again`, in `crates/wallet/tests/wallet/busy_copies.rs`.

**What remains.** Readers still go by the flags of a server that runs 0.6.0, or they would seldom be complete beside it.
`an_intent_of_0_6_0_leaves_readers_to_list_again_as_any_other_does`, in `crates/books/src/fold/moved_tests.rs`, is expected to fail.
