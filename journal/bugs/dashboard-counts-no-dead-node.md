# The dashboard counted no dead node

**Found by** an independent tester (a model).

**How it showed.** A node of `node run` died, and the panels for nodes that are down or not well showed 0.

**Cause.** They summed series that vanish with the node.

**Fix.** Both count targets that Prometheus cannot scrape, but for audits and wallets. A node that is down also counts as not well. A lost machine counts once, however many nodes it had.

**Test.** `examples/prometheus/dashboard.test.yml` runs the panels' own queries.
