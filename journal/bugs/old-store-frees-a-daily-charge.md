# old-store-frees-a-daily-charge

**Found by** a reviewer (a model), by reading.

**How it showed.** Reproduced: an id was refused, and asked for again by a limited token. A start on a store from between the two freed the charge, though the order could still be paid.

**Cause.** Any refusal in the store freed a charge, even one from before its request.

**Fix.** Only a refusal [of the charged life](conflict-uses-up-daily-limit.md) frees it. A payout's cancel does so once this run has read the log.

**Test.** `a_refusal_in_an_old_store_does_not_free_the_charge_of_a_later_order` in `lab/thistle-lab/tests/shop/fates.rs`.

**Cost.** A payout's batch that is refused just before a crash stays charged for a day.
