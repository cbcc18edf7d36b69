# broken-ipv6-hides-gateway

**Found by** an independent tester (a model) of public deployments.

**How it showed.** With no UDP and a dead IPv6 route, `send` failed if its gateway's name had four IPv6 addresses.

**Cause.** A wallet tried the resolver's first four answers, and those were all IPv6.

**Fix.** The families take turns before the list is cut. Named seeds were already filtered by family first.

**Test.** `the_other_family_is_tried_second_however_many_addresses_the_first_has` in `crates/runtime/src/dial.rs`.

**Cost.** None. The dead address still takes up to 2.5 s.
