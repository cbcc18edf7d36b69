# A founder with a payout address could not start

**Found by** an independent tester (a model).

**How it showed.** `node init` took the address, and `node run` refused it.

**Cause.** An address names its network, which follows from the founders.

**Fix.** `init` refuses the option, and says when to set it.

**Test.** A step of `genesis_pays_a_file_of_addresses_and_makes_no_seed`.

**Cost.** None.
