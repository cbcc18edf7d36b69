# A node whose address changed across the upgrade waited for ever

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** It counted 1 of 9 members, although all were upgraded.

**Cause.** The vigil asked for every answer at the old address.

**Open.** `a_node_with_a_new_address_counts_and_is_counted` shows it, and is expected to fail.
