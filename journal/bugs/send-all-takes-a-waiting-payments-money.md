# `send all` took the money of a waiting payment

**Found by** an independent tester (a model).

**How it showed.** The rent waited for a frozen coin. `send all` paid the rest away without a word, and the rent was then refused.

**Cause.** The command had its own count, which was what is spendable.

**Fix.** It uses the one count, and says what stays. See [one count of all](../one-count-of-all.md).

**Test.** `all_leaves_the_money_of_a_payment_that_waits_for_a_frozen_coin` and `send_all_leaves_an_open_payouts_money_and_says_so`.

**Cost.** None.
