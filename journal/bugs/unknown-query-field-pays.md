# unknown-query-field-pays

**Found by** an independent tester (a model) of shops.

**How it showed.** `POST /v1/batch-payments?mode=dry_run` paid.

**Cause.** Only one of the routes that take no query refused one.

**Fix.** The router refuses a query on all of them.

**Test.** `no_route_ignores_a_field_of_its_query` in `lab/thistle-lab/tests/shop/refused_requests.rs`, over every path of `openapi.json` under `/v1`.

**Cost.** A client that adds fields of its own gets 400.
