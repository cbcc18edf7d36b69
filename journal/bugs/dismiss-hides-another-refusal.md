# dismiss-hides-another-refusal

**Found by** an independent tester (a model), as a lead.

**How it showed.** By reading: the page's Dismiss would hide every refused order that was made in the same millisecond.

**Cause.** It remembered an order by its time alone.

**Fix.** It also keeps a checksum of the id.

**Test.** `dismissing_a_refusal_leaves_another_of_the_same_millisecond` in `lab/thistle-lab/tests/shop/page_orders.rs`.

**Cost.** None.
