# A shop behind a gateway crawls after a rush

**Open.** **Found by** an independent tester (a model) of shops.

**How it shows.** A server without UDP got 5,000 sales within seconds. Its next invoice got 503 in 4 of 5 runs, and it took 90 to 373 s to report the sales. It sent over 100 MB, where a watch-only server sends 5. Nothing was lost.

**Cause.** Not traced. Probably the wallet's logging, clearing and merging fill the 8 Mbit/s that a gateway allows. `merge_at_leisure` does not know how much room the link has.

**Left to try.** Hold merges and clearing while a request waits for the link, and log callers' records ahead of receipts, as for [two busy copies](two-busy-copies-make-no-invoice.md).

**Test.** `a_shop_makes_invoices_in_time_after_a_rush_at_a_gateways_rate`, in `crates/wallet/tests/wallet/rushes.rs`, is expected to fail. A link of that rate stands for the gateway.
