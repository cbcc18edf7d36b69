# A machine whose IP address changed brought a crowd in

**Found by** an independent tester (a model), as a lead: a group had 3 or 4 of one machine for 15 s.

**Cause.** Its nodes move one by one, and meanwhile look like two machines, each with its own [board](../the-board.md). An outsider saw no sibling among the members at the other address, and came in.

**Fix.** After a move to or from its machine, an outsider of a spread machine claims no place while the other address has members, for at most the grace period. By then those have followed, or are being evicted.

**Cost.** If one node really leaves a shared machine, the outsiders there and at its new home wait that long too. An operator's `spread on` or `off` does not follow a machine to its new address.

**Test.** `a_machine_whose_address_changes_brings_in_no_third`, in `crates/node/tests/rushes.rs`.
