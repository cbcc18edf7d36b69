# forwarded-port-shuts-gateway

**Found by** an independent tester (a model) of public deployments.

**How it showed.** Behind a proxy that writes `IP:PORT` in `X-Forwarded-For`, every wallet got 400, and `node status` said that there was nothing to do.

**Cause.** Only a bare address was parsed, and no refusal's reason reached the operator.

**Fix.** A port and brackets are taken. While the header is of no use, the log and `node status` say so.

**Test.** `a_proxy_may_name_the_wallets_port_too_and_one_that_names_nobody_shows_in_the_status` in `crates/gateway/tests/guards.rs`.

**Cost.** One more field in the gateway's status.
