# `keep` made a used seat one that had never run

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A node that stood aside was moved, started, kept and lost. The next join bought a ticket.

**Cause.** `keep` begins a new tenancy, and a start is recorded for one tenancy, only when the node starts.

**Open.** `a_seat_that_is_kept_again_while_its_node_stands_aside_is_idle_once_that_is_lost` shows it, and is expected to fail.
