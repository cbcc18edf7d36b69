# A shop that slept through a stall made an event minutes late

**Found by** an independent tester (a model) of clients' records.

**How it showed.** A server was paused while its inbox's cell was listed, and was paid meanwhile. It made no event until it was asked for its balance, or 10 minutes had passed.

**Cause.** The note was in the spare inbox, which a wallet watched only once it had itself seen the first one listed.

**Fix.** An online wallet always watches both. The listing of the spares every 10 minutes is gone.

**Test.** `a_server_that_has_seen_no_stall_is_told_of_a_note_in_its_spare`, in `crates/wallet/tests/wallet/moments.rs`.

**Cost.** Twice the watches, and twice the requests of an idle wallet: 70 in two minutes for one address.
