# A server refused a payment with "the wallet has 0" while it had 100

**Found by** an independent tester (a model), from a record of clients' requests.

**How it showed.** Another copy was paid at a fresh address. 15 s later the server refused a payment for funds, and the next balance showed the money.

**Cause.** An online wallet trusted its last search. An offline one looked, but could join a sync that had begun before its order.

**Fix.** Every refusal for funds follows a look that began after the order came: the look of a `complete` balance if the wallet is online, and a sync if not, or if that look is not complete within 5 s.

**Test.** `stale_payers::an_online_wallet_looks_before_it_refuses_for_funds` in `crates/wallet`.

**Cost.** A server's refusal for funds takes a look and a second Prepare.
