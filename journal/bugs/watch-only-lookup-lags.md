# A watch-only copy called a paid id unknown for 5 s

**Found by** an independent tester (a model) that recorded clients under load. 0.5.0 has it too.

**How it showed.** With no fault, a watch-only server answered 504 for an id up to 5 s after the payer's 200, in 4 of 5 payments.

**Cause.** A lookup read the log only for an id that was neither paid nor under way in the copy's books. A copy with the seed ends such a payment itself. A watch-only one cannot, and waited for its next routine reading.

**Fix.** A watch-only copy reads the log before it calls an id under way (`look_up` in `crates/embed/src/inquiries.rs`). A first form read it before the lookup's wait, not after, and the tester's script still failed. Only that script tells the two forms apart.

**Test.** `a_watcher_that_has_seen_a_payment_under_way_looks_again` failed before the fix. It was not committed as an expected failure, since it needs a lookup to fall inside a payment. Two earlier forms passed without the fix: their first lookup waited 5 s, and so outlasted the lag.

**Cost.** One round trip for such a lookup. In an outage it waits out its patience before it says "under way".
