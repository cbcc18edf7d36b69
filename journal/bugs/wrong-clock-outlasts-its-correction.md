# A wrong date stays after the clock is set right (open in part)

**Found by** an independent tester (a model).

**How it showed.** A server's clock was a day off for a moment. The date of its last check of the coins stayed in the future, and an invoice that it made meanwhile kept the wrong expiry.

**Cause.** The check kept the greatest date. An invoice's terms are logged with the server's date, for good.

**Fix.** The later check is now the one that began later, by running time. Nothing was tried for the invoice: asking the nodes' date would add a round trip to each, so the server should keep the difference.

**Test.** `the_date_of_a_check_of_the_coins_follows_a_clock_that_is_set_right`. `an_invoice_lasts_its_hour_although_the_clock_was_wrong_as_it_was_made` is expected to fail.

**Cost.** None.
