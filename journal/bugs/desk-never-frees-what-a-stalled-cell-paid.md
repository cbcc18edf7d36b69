# A desk never freed what a stalled cell had paid

**Found by** an independent tester (a model).

**How it showed.** All the change of a cold wallet was frozen, and only putting the seed online freed it.

**Cause.** Freeing a coin takes a signature, and no plan could hold a frozen coin.

**Fix.** An upkeep plan lists the coins whose parents would pass, and pays each alone to the wallet. The gate already lets such a transaction through.

**Test.** `an_upkeep_trip_frees_the_change_that_a_stalled_cell_has_paid`.

**Cost.** One trip. Its file has version 2, which a signer of 0.7.0 refuses.
