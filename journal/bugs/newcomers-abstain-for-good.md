# Nodes that join together leave a spend undecided

This is open. No fix has been tried, and it has no test yet.

**Found by** an independent tester (a model) of fixes, on real processes. It repeats, and passes without its trigger.

**How it shows.** A payer sends a spend to one or two members and burns its parent. It reads as unsaved. Then 7 or 14 nodes start together in a fleet of 7, and it reads as undecided, also after a restart. Joins one at a time do no harm.

**Cause, by reading.** A newcomer asks only the present group, and needs three members that have ruled. The former members are alive, and nobody asks them.
