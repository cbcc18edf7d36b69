# The search missed what the rows show

**Found by** an independent tester (a model), on the page.

**How it showed.** `7` found every payment with that digit in its id. `12,5`, `-12.5` and the end of an address found nothing.

**Cause.** An id matched by any part, a code only by its start, and an amount only as the commands write it.

**Fix.** A number matches only a whole word of an id. An amount may have a sign or a decimal comma. A code matches by any 8 characters in a row, or as its row shortens it.

**Test.** The browser test `page_orders::a_payment_is_found_by_what_its_row_shows`.

**Cost.** None.
