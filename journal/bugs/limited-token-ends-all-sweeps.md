# A limited token ended all sweeps

**Found by** an independent tester (a model).

**How it showed.** 124 cancels of chosen `sweep:` ids stopped `--sweep-to` and `move-to` for good.

**Cause.** The search for the last id doubled up to a cap, and took the id at the cap for unused.

**Fix.** Its steps stop growing at 2^20, and it ends only at an unused id. See [one count of all](../one-count-of-all.md).

**Test.** `cancelled_ids_do_not_end_the_sweeps`.

**Cost.** One look-up more for each million sweeps.
