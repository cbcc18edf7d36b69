# Junk notes held up a sync for minutes

**Found by** an independent tester (a model) of the money rules.

**How it showed.** With 3,000 free notes, a sync took two minutes, and honest payments waited as long.

**Cause.** Every listed note's settle was written unread, and the nodes rationed the recipient for the junk.

**Fix.** At most 32 settles are unread or have lately been refused. Other notes read the payer's spend first, once for each transaction that is paid.

**Test.** `a_sync_writes_few_settles_for_empty_promises`, in `crates/wallet/tests/wallet/floods.rs`.

**Cost.** A sync with over 32 notes takes up to 3 more round trips.
