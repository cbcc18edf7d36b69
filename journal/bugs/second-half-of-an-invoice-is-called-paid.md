# The second half of an invoice was called paid

**Found by** an independent tester (a model).

**How it showed.** A customer paid a request for a deposit of 10, and then the invoice's `uri` for the other 10. `send` said that it was paid, and the API answered 200 and paid nothing.

**Cause.** Both requests have one id. `x-counted` was heeded only for payments under other ids.

**Fix.** A receipt that the request names as counted no longer answers it: the API says 409. `send`, `GET /v1/request` and the library's `request_id` then give the first id with `-2`, or the next free number.

**Beside 0.7.0.** [An earlier attempt](../request-tags.md) gave a request two ids at once, and paid twice. Here the later id exists only once the first has paid, so a copy of 0.7.0 derives the first and pays nothing.
It takes the later id for its user's own, which pays once and counts as paying the request. It would pay that id although a third has paid the request, so none is given out then.

**Cost.** The id of a request with `x-counted` takes a reading of the log, and is not given in an outage. A cancel closes a later id, so asking again gives the next.
If a program takes the later id from this release, pays the request under a third id, and then gives the later one to a server of 0.7.0, that pays too.

**Tests.** `the_rest_of_a_bill_is_paid_once_after_an_equal_part_under_the_requests_id` and the one after it, in `crates/wallet/tests/wallet/requests.rs`.
