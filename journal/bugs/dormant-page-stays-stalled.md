# A served wallet took a page of dormant notes for stalled after its cell had reopened

**Found by** an independent tester (a model) of the wallet's fixes. No release had it.

**How it showed.** A cell stalled that held a page of dormant notes and a parent of one, and then reopened. Whenever any other cell was stalled after that, the balance had stalled records and an invoice with that note's memo was `unknown`, until a restart.

**Cause.** Only a reading took a page off the list of hidden ones, and a run [read a known page again only if one of its notes stirred](sync-complete-misses-dormant-payment.md). After the reopening none did.

**Fix.** Every look tries to read each page on that list.

**Test.** `a_page_whose_cell_has_reopened_hides_nothing_in_a_later_stall`.

**Cost.** One more reading of such a page. While its cell is listed, the try ends at once.
