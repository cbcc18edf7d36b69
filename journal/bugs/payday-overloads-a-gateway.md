# Paying all of a full gateway's wallets at once takes minutes

**Found by** `thistle-lab gateway`, which ends by paying all 5,000 wallets within a few seconds, and gives them two minutes.

**How it showed.** At the default of 32 Mbit/s, 93 had their money by then.

**Cause.** Those payments take 187 MB, or 47 s of that rate. Meanwhile each wallet repeats its requests every 3 s at most, and nothing tells it to wait longer.
The gateway gave requests and replies equal turns, and dropped only old replies. So it forwarded 484 MB of requests, and returned 77 MB.

**Fix.** Replies go first, and a connection whose turn comes over 250 ms late loses all that it has waiting. The two were not measured apart.

**Test.** `an_overloaded_gateway_drops_old_requests_instead_of_falling_behind`.

**What stays.** 4,110 and 4,107 wallets were paid in time in two runs, for over twice the bytes that all need. At 100 Mbit/s all are, in 34 s. The other notes wait in their inboxes.
The benchmark's wallets keep their connection, whereas the product's would try another gateway after 3 s.
`a_full_gateway_at_its_default_rate_gets_a_payment_to_each_wallet_in_two_minutes` is expected to fail, and is run only on request.
