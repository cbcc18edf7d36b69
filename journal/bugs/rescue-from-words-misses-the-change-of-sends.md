# A rescue from the words missed the change of plain sends

**Found by** an independent tester (a model).

**How it showed.** After 9 sends on a whole network, two homes stalled. The words moved nothing, for 18 of 51 wallets whose change could be moved.

**Cause.** The third home heard only of heads that cleared notes. The rescue had to follow the spends, and stopped at the first that a stalled cell hid.

**Fix.** [The third home is kept current](../the-third-home.md), which also has the cost. A rescue also follows a spend through a stalled cell that repeats its settle.

**Test.** `the_words_find_the_payments_of_commands_and_of_a_server_whose_first_coin_is_frozen`, in `crates/wallet/tests/wallet/rescues/last_home.rs`.
