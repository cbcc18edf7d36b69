# misencoded-id-called-unpaid

**Found by** an independent tester (a model) of shops.

**How it showed.** A paid id that was percent-encoded as Latin-1 got 404, and its cancel said `paid: false`.

**Cause.** The query's parser replaces bytes that are not UTF-8, so another id was looked up.

**Fix.** The router refuses such a query.

**Test.** `a_query_that_is_not_utf_8_names_no_other_id` in `lab/thistle-lab/tests/shop/refused_requests.rs`.

**Cost.** One pass over the query.
