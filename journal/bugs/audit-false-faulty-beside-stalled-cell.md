# Beside a stalled cell, the audit called a sound currency `faulty`

**Found by** an independent tester (a model) of the core.

**How it showed.** Keys were burnt after their payments had been spent on, and then 3 members of a group went down. The audit said `faulty` with no fault, and its sum exceeded the supply.

**Cause.** Two walks judged one transaction at once. Between their reads of its burnt parent, the audit gave that zone up. The later walk cached `Unverified`, and the earlier one handed `Sound` to the descendants.
So the tally counted the money as unverified, and again as unspent.

**Fix.** A walk hands on the worse of its own verdict and the cached one.

**Test.** `keys_that_were_burnt_late_invent_no_money_beside_a_stalled_cell`, in `lab/probes/tests/audit/main.rs`. Without the fix, 3 of its 20 seeds give `faulty`.

**Cost.** None.
