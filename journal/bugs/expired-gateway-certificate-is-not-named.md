# expired-gateway-certificate-is-not-named

**Found by** an independent tester (a model) of public deployments.

**How it showed.** With its only gateway's certificate expired, a wallet said only that too few seeds answer.

**Cause.** A dial's error went to a log that only nodes keep.

**Fix.** The client keeps the last error of up to three gateways, and the advice names them. A browser tells a page no reason, so its wallet is unchanged.

**Test.** `a_client_says_why_its_gateway_is_of_no_use` in `crates/runtime/tests/gateways.rs`.

**Cost.** None.
