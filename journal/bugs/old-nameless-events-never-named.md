# old-nameless-events-never-named

**Found by** an independent tester (a model) of shops, as a lead.

**How it showed.** A `sent` event that 0.3.0 had made without its payee got no `named` after the upgrade, although the archive had the payee.

**Cause.** The books make `named` for events that they have marked as nameless, and earlier releases marked none.

**Fix.** The upgrade of the books marks them. Each run goes through the whole history, and so names those that it can.

**Test.** `a_nameless_sent_event_of_an_earlier_release_is_named_after_the_upgrade` in `crates/serve/src/books/tests.rs`.

**Cost.** One more pass over the events at the upgrade.
