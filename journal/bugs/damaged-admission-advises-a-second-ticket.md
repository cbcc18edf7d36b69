# damaged-admission-advises-a-second-ticket

**Found by** an independent tester (a model), as a lead from reading.

**How it showed.** After one bit of `admission` had flipped in a node without a seat in its store, the node and its `join` said to buy another ticket.

**Cause.** Any file of that name ended the join. One that decoded and did not verify was taken for another node's ticket.

**Fix.** An admission that does not verify for the node's key and network counts as none. The node then advises `join`, which resumes, pays nothing, and writes the file again.

**Test.** `a_paid_join_resumes_although_its_admission_is_damaged` in `crates/thistle/tests/commands/joining.rs`.

**Cost.** One more check of the admission at each start.
