# conflict-uses-up-daily-limit

**Found by** an independent tester (a model) of shops.

**How it showed.** A request that got 409 counted against its token for a day.

**Cause.** A charge counted as paid if its id had paid anything.

**Fix.** A charge keeps the terms and the life of each request for its id, up to 16. It is freed once the log rules all of them out. One with more, a payout's or one of 0.5.0 stands for any terms.

**Test.** `a_request_whose_id_has_paid_other_terms_costs_its_token_nothing` in `lab/thistle-lab/tests/shop/fates.rs`.

**Cost.** About 50 bytes for each charge. Release 0.5.0 cannot read the new rows.

**Considered.** Freeing a charge at each 409. Requests for one id share a charge, so a token could pass its limit.
