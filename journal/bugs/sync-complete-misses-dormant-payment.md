# With over 16 pages of unpaid notes, a complete balance lacks a payment (open)

**Found by** an independent tester (a model) of receiving.

**How it showed.** A stranger posted one junk note before each of 20 syncs. An honest note went dormant, and was then paid. `balance` and `sync` both said 0 and complete. A second `sync` brought the money.

**Cause.** A look or a search reads at most `PAGES_PER_WAKING` (16) pages of dormant notes, in `crates/wallet/src/claim/dormant.rs`. The pages left out do not count against `complete`, and a page of unpaid junk is never forgotten.

**Fix to try.** Delete the cursor, and have each look and search read every page that holds unpaid notes, 16 at a time. A page that is out of reach should leave the balance not complete. That costs a read for each such page and note, which a stranger can raise. Saying "not complete" whenever pages are left out is cheaper, but 17 junk notes could then keep a wallet from ever being complete.

**Until then.** Sync once for every 16 such pages.

**Test.** `dormant::nor_do_more_pages_than_one_waking_reads` in `crates/wallet`, marked as expected to fail. `a_few_pages_of_junk_hide_no_dormant_payment` takes the same steps with 10 junk notes, and passes.
