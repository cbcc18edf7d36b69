# `/health` was 404 for HEAD, and with a query

**Found by** an independent tester (a model) of the public commands.

**How it showed.** `curl -I`, or `/health?t=1`, got 404 from a well node, supervisor or audit. So did `/metrics` with a query.

**Cause.** Their listener took only GET, and compared the path together with its query.

**Fix.** It cuts the query off, and answers HEAD as GET without the body.

**Test.** `health_and_metrics_answer_head_and_ignore_a_query`, in `crates/thistle/tests/commands/unattended.rs`.
