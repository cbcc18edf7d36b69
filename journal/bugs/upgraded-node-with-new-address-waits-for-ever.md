# A node whose address changed across the upgrade waited for ever

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** It counted 1 of 9 members, although all were upgraded.

**Cause.** The vigil asked for every answer at the old address.

**Fix.** With each ping it asks where it is seen, and asks for an answer there too. It tells waiting members the same, and pings them where they now are. The messages are those that 0.5.0 has.

**Test.** `a_node_with_a_new_address_counts_and_is_counted`.

**Cost.** A waiting node trades twice as many datagrams.
