# An audit called a cell sound on the word of empty stores

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Five members of a group came back on empty stores, with the other two down. `audit` said `sound`, and missed the spend that was saved there.

**Cause.** A page said "sealed in all of my cells here", which is true of a node that has none. The auditor never checked that the sender was a member of the groups that it was counted in.

**Fix.** A page carries the digest of the sender's zone, and only if the sender is a sealed member wherever that zone makes it one. The auditor counts it only if that is its own zone.

**Tests.** `a_member_on_an_empty_store_vouches_for_no_page` in `crates/node/tests/node/scans.rs`, and `pages_of_nodes_that_are_sealed_in_other_groups_count_for_nothing` in `crates/audit/tests/audit/currency.rs`.

**Cost.** 32 bytes a page on the wire. Any change of members in a zone holds its listing up for 3 s, until the auditor looks it up again.
