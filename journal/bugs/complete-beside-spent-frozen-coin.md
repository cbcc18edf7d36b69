# complete-beside-spent-frozen-coin

**Found by** an independent tester (a model) of wallets.

**How it showed.** A wallet paid 40 from its one coin of 100, and was killed before it archived. The cell of that coin's key stalled. A restore exited 0 with `complete: true` and 100 frozen tokens.

**Cause.** A frozen coin counted as answered, although its slot could not be read.

**Fix.** A coin whose own key is in a stalled cell sets `has_stalled_records`, and so the balance is not `complete`. One that is frozen only by a parent can be read, and does not. Receipts, invoices and a server's status do not ask about coins.

**Test.** `a_coin_in_a_hole_may_be_spent_so_no_balance_is_complete_but_receipts_are` in `crates/wallet/tests/wallet/holes.rs`.

**Cost.** Such a wallet's `sync` exits 1 until the cell reopens, and for good if it never does. Nothing outside the cell need show that another copy spent the coin.
