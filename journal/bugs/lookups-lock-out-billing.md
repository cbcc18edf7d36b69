# Lookups stopped a shop from billing

**Found by.** An independent tester (a model) of shops.

**How it showed.** At 30 lookups a second for unknown invoices, nearly all were 503, and so was every new invoice for a minute after they had ended.

**Cause.** Each lookup queued a reading of its own, which outlived its request. Pages waited behind them all.

**Fix.** One reading runs at a time, and serves all who asked before it began (`turns.rs`). Nobody joins one that is under way, since that could give a stale 404.

**Test.** `readers_share_their_readings_and_each_reading_is_fresh`.

**Cost.** None.
