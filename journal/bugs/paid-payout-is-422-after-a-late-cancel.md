# paid-payout-is-422-after-a-late-cancel

**Found by** an independent tester (a model).

**How it showed.** The cancel of a paid payout got 409. `GET /v1/payment` of its name then answered 422, "Nothing was paid".

**Cause.** The cancel closes the name as an id too, and the look considered only that.

**Fix.** A closed id whose payout has paid rows gets the answer of its cancel: 409, or `PayoutPaid`.

**Test.** `a_look_at_a_paid_payouts_name_answers_as_its_cancel_did` in `lab/thistle-lab/tests/shop/refused_requests.rs`.

**Cost.** One more read from disk.
