# An order that had waited still claimed to follow its income

**Found by** a reviewer (a model) of [a fix](complete-balance-below-all-the-wallet-ever-had.md), as a lead, and shown on the virtual network. No release had that fix.

**How it showed.** Under ceaseless trade, a shop's order waited for change. The shop was paid 100 meanwhile, missed the push, and then paid 100. Another copy that read only the log showed a complete 0, although the wallet never had under 100.

**Cause.** The intent's flag rested on a listing from when the order was made, however long ago.

**Fix.** An intent has the flag only if it is drafted within 2 s of that listing. Without it, readers list again.

**Test.** `an_order_that_has_waited_since_its_listing_leaves_readers_to_list_again`, in `crates/wallet/tests/wallet/busy_copies.rs`.

**Cost.** While a server's orders queue for longer and it is paid without a pause, its copies are [seldom complete](ceaseless-commands-keep-a-copy-incomplete.md).

**What remains.** A flagged payment counts as of its listing. So a reader can have it without income that came in the next 2 s, or while the log was deciding it. The payer's own `spendable` lacks it from the draft on.
No flag can cover that time, since an intent cannot change once it is proposed. Without the flag, a busy server is never complete.
