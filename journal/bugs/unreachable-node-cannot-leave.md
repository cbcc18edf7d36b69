# A node that strangers could not reach could neither leave nor retire

**Found by** an independent tester (a model), on real nodes, in 3 of 3 runs.

**How it showed.** A firewall closed before a node, which was evicted. `node retire` and `node leave` then never ended.

**Cause.** The node had asked to return. Such a claim may come through at any time, so a leaver saw it through first. But jurors endorse a return only after a knock is answered.

**Fix.** A leaver withdraws its claim, by asking for that incarnation's left fact. That needs no knock, and keeps the claim from coming through later. A withdrawal changes a view, so it counts like a return, and only the first in a row passes a jury's back-off.
Jurors of 0.7.0 refuse it, so the leaver asks for the claim itself at every other tick. A node that knows that it is walled off also makes no claim.

**Cost.** None for a node that can be reached. One that cannot still waits until 5 of its jurors run this release.

**Tests.** In `crates/membership/src/tests/reach.rs`: `a_walled_node_that_has_asked_to_return_can_retire_or_leave`, and the two after it.
