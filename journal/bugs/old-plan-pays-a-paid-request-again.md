# A signed plan paid a request that had been paid since

**Found by** an independent tester (a model).

**How it showed.** A request's plan was signed, a payout's row or another id paid the request, and `submit` paid it again. While the row was unpaid, `submit` had even called that file void.

**Cause.** Only planning asked whether the request was paid.

**Fix.** [The gate](../one-gate.md) asks as the plan is logged, and the plan carries `x-counted`. `submit` logs the id's refusal before it says void, so the file stays void.

**Test.** In `crates/wallet/tests/wallet/gate`, `a_plan_of_a_request_is_void_once_another_id_has_paid_that` and `a_plan_that_was_called_void_stays_so_when_the_cause_has_gone`.

**Cost.** A plan of 0.7.0 for a request with `x-counted` is void, and must be made again.
