# A failing resolver made a gateway forget a named seed's node

**Found by** an independent tester (a model) of the API, the page and the browser wallet.

**How it showed.** A wallet without UDP entered by three names, and one name's node stood aside. Once the gateway's resolver failed, the wallet said that too few seeds answer.

**Cause.** [An earlier fix](gateway-keeps-a-silent-seeds-address.md) forgot the node at any failure, although a name that does not resolve has been asked nothing.

**Fix.** That failure changes nothing, as for the seed's own address.

**Test.** `a_named_node_is_forgotten_when_its_seed_is_silent_and_not_when_the_resolver_fails` in `crates/daemon/src/gateway.rs`, written with the fix.

**Cost.** While its resolver fails, a gateway does not notice that such a node has gone.
