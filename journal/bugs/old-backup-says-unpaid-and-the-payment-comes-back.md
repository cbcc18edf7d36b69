# A backup synced without a payment that then came back

**Found by** an independent tester (a model) of wallets.

**How it showed.** A laptop was lost when one member had its intent. Its backup synced without that member, and showed all the money. The owner paid anew, that `send` adopted the lone head, and the shop had both payments.

**Cause.** Only a restore, or a store that had been served, had a head of its own decided in a sync. Nothing in a folder shows that it is a backup.

**Fix.** Every sync with the seed has a head decided, and the flag is gone. An order's own look for funds only reads, since its intent or refusal takes a head.

**Test.** `a_payment_that_a_synced_backup_lacks_never_comes_back`, in `crates/wallet/tests/wallet/moments.rs`.

**Cost.** An idle `sync` takes the turn and writes two heads: 49 more requests, and up to three round trips. It can wait some seconds for the turn beside busy copies, and is incomplete if the log takes no head. A sync with a receipt writes one more head.

**Not built.** Confirming only when a promise stands above the head misses a payer that had already written in its turn.
