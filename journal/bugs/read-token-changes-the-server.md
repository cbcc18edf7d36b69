# read-token-changes-the-server

**Found by** an independent tester (a model) of shops.

**How it showed.** A status of the payout `/a` made the cancel of `a` by its path fail until a restart. Overlong ids stayed in memory.

**Cause.** The server remembered the name of every payment and payout that it was asked about, before any check.

**Fix.** A request that may pay holds its name only while it runs. After that the wallet's orders, bookings and history say which names are in use.

**Test.** `only_a_name_that_is_in_use_keeps_its_double_from_being_cancelled` in `lab/thistle-lab/tests/shop/refused_requests.rs`.

**Cost.** A cancel or a denial by path reads the ids of the wallet's batches from disk.
