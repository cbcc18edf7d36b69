# A search cut the page's statement

**Found by** an independent tester (a model) of the page.

**How it showed.** A statement that was saved after a search had the whole's name and balances, and only the matching rows. A row of December 31 in Los Angeles was in January's.

**Cause.** The card took the search from another card. It said only beside one field that days are in UTC.

**Fix.** The card ignores the search, and says when a day of UTC begins in the reader's time. An incomplete file has that word in its name.

**Test.** `page_forms::a_statement_is_saved_with_its_balances_and_a_backward_period_is_refused` in `lab/thistle-lab/tests/shop`.
