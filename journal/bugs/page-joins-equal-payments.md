# Two equal payments became one

**Found by** an independent tester (a model), on the page.

**How it showed.** In an outage, a second deliberate payment of the same amount to the same address was never made.

**Cause.** The page took it for the waiting one, entered again, and gave it that id.

**Fix.** The page sends nothing, says that the same payment is waiting, and offers a separate button that pays a second time.

**Test.** The browser test `page_orders::an_equal_payment_in_an_outage_is_made_only_when_the_person_says_so`.

**Cost.** One more click.
