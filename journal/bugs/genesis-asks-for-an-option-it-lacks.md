# `genesis --pay` asked for an option that it lacked

**Found by** an independent tester (a model).

**How it showed.** An amount such as `250.000` got the advice to pass `--decimal`, which was then refused.

**Cause.** It shares a payout's reader, and not its option.

**Fix.** It has the option.

**Test.** A step of `genesis_pays_a_file_of_addresses_and_makes_no_seed`.

**Cost.** None.
