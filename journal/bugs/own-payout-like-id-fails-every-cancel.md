# own-payout-like-id-fails-every-cancel

**Found by** an independent tester (a model) of clients' records.

**How it showed.** After one payment with the id `payout-<32 hex digits>-1`, every cancel failed, and blamed a payout of 0.2.0.

**Cause.** The fold took any paid id of that form with no booking for a batch of that release.

**Fix.** The log's own intents are filed so only beside a gap that may hide their booking. They still void a booking that has not seen them, so copies of 0.5.0 agree on which count. A new seed ignores what 0.5.0 filed.

**Test.** `a_new_seed_takes_no_payment_for_a_payout_of_an_earlier_release` in `crates/wallet/tests/wallet/refused_payouts.rs`, and its twin in `old_wallets/payouts.rs`.

**Cost.** None.

**What is left.** For a seed from before 0.5.0, a store in which 0.5.0 filed such an id keeps it until the wallet is restored.
