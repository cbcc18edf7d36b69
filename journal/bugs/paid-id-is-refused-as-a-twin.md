# The repeat of a paid id got 409 `twin`

**Found by** an independent tester (a model).

**How it showed.** Server A paid an id. Server B had lost its link, and had an equal order waiting. The repeat at B was told that it had paid nothing. Another tester saw `GET /v1/twins` miss what another copy had just paid.

**Cause.** Both answered from what the copy happened to know.

**Fix.** A copy looks at the id in the log before it answers `twin`. `GET /v1/twins` reads the log, and says whether it could. One function now says [what has become of an id](../one-outcome.md).

**Cost.** Each such answer takes a round trip. In an outage it is 504, and no longer 409.

**Tests.** `an_id_that_another_copy_has_paid_is_no_twin_of_an_order_that_waits_here` and `a_look_for_twins_finds_what_another_copy_has_just_paid` in `crates/wallet/tests/wallet/twins.rs`.
