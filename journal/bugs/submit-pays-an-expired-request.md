# `submit` paid a request that had expired

**Found by** an independent tester (a model).

**How it showed.** An invoice expired while its plan was at the signer, and was paid.

**Cause.** A plan had no expiry.

**Fix.** Version 2 of the file has one, and [the gate](../one-gate.md) checks it. `submit` logs a refusal, so a desk with a slower clock cannot pay the file either.

**Test.** In `crates/wallet/tests/wallet/gate`, `a_plan_of_an_expired_request_is_void_even_at_a_desk_whose_clock_is_slow`.

**Cost.** Such a plan needs an upgraded signer. One that 0.7.0 made has no expiry, and pays once.
