# `keep` made a used seat one that had never run

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A node that stood aside was moved, started, kept and lost. The next join bought a ticket.

**Cause.** `keep` begins a new tenancy, and a start is recorded for one tenancy, only when the node starts.

**Fix.** `keep` records the start for the new tenancy if the node runs, or if its last tenancy had one. If that write fails, it says so.

**Test.** `a_seat_that_is_kept_again_while_its_node_stands_aside_is_idle_once_that_is_lost`.

**Cost.** Up to one read and one write of a slot, for a node that is no member.
