# A shop with steady trade seldom had a `complete` balance

**Found by** an independent tester (a model).

**How it showed.** After 5,000 payments, with one more each second, most balances said `complete: false`, although every node was up.

**Cause.** A look asked after every coin, and each added 2 ms to the pause before the next. Coins were merged only after 5 s with no income.

**Fix.** A look reads [the log](../events-without-an-order.md), and asks after no coin. Three more answers decayed in the same way:

- Each address added 4 ms to the pause, which outlasted a question's 2 s from about 630 addresses on. Inboxes now add nothing.
- Each credited note left a deletion in the table of parked notes, which every look scans. `thistle-lab shop --rate 500 --payers 2 --seconds 40` took 302 a second with those, and 496 without.
  That is one run of each, of a debug build on a busy machine.
- A server went through its whole history at each start, and until then every unpaid invoice was `unknown`. It now goes on from a bookmark that the wallet's store and the books share.

**Tests.** `steady_trade_on_many_coins_leaves_a_balance_complete_and_a_restore_whole`, `every_answer_is_complete_however_soon_it_follows_the_last` and `a_store_that_comes_back_from_a_backup_behind_its_books_loses_no_event`.

**Cost.** A caller that asks without rest has all of a wallet's inboxes listed without rest: up to 2,000 listings a look.
