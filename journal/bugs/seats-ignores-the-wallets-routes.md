# `node seats` failed on a healthy network

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The seeds in a resting wallet's file had all retired.

**Cause.** The command loaded no routes, and did not name the file.

**Fix.** It loads the folder's routes. When no seed answers, it names the file, as `keep`, `leave` and `retire` now do.

**Test.** `seats_are_listed_by_the_wallets_routes_when_its_seeds_have_gone`.

**Cost.** One file is read.
