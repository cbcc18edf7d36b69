# A join of 0.1.0 that had lost its progress paid again from another wallet

**Found by** an independent tester (a model) of the operator's tools, once in 60 killed joins.

**How it showed.** Release 0.1.0 was killed while it paid. Its `ticket/` was deleted, and the join was resumed from another wallet, which paid too.

**Cause.** That release named no payer in the network. Later ones took a directory without `ticket/` for one whose key nobody had paid for.

**Fix.** The file `marked` is written when a key is made, and is never inferred. For any other key, a wallet pays only if it has begun to, if the network names it, or with `--same-wallet`.

**Test.** `a_join_of_the_first_release_that_has_lost_its_progress_pays_only_when_told`, in `crates/thistle/tests/commands/keyring.rs`.

**Cost.** A key that an earlier release made, and for which no join had begun, needs `--same-wallet` once.
