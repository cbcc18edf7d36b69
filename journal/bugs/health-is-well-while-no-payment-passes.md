# `health` said well while no payment passed

**Found by** an independent tester (a model).

**How it showed.** Three of seven members could not reach the other four, and wallets reached all. After 5 minutes every payment timed out, and `health` exited 0.

**Cause.** It took a sealed member for a working one. A member acknowledges a spend only if it takes certificates, which needs a roster check of the last 5 minutes, or reads the parents from a majority. The three could do neither.

**A second cause,** which the new test found with a cut of one direction among 10 nodes: the nodes listed cells as stalled, so wallets refused them, while all members were sealed. `health` never asked for that list.

**Fix.** Once its roster check has lapsed, a node asks the members of all its cells, and its `News` leaves out each cell in which more than two did not answer. That takes a round trip, so a cut of one direction shows too. A monitor's question brings the next try forward, so the alarm ends with the cut.
`health` also asks eight groups for the list, and counts a listed cell as stalled. If nothing else is wrong, it gives the list 5 s to catch up.

| Option that lost | Why |
|---|---|
| Go by the members that `status` misses | They are missed during the first 5 minutes too, while payments pass. |
| Write a spend with a made-up parent | It works beside 0.7.0. But a member that is cut off keeps that junk for a day, and the answer ignores certificates. |

**Cost.** 56 small requests for `health`. A following audit calls such a cell unverified, although it could read it. No message changes.

**What is left.** Nodes of 0.7.0, and all at level 1, still report sealed cells. In the first 5 minutes of a cut, a spend that brings no certificate can fail while `health` is well.

**Test.** `under_a_cut_between_nodes_it_is_well_just_while_payments_pass` compares the two for 8 minutes and after the cut, both ways and in each direction. It fails without either fix.
`the_first_minutes_of_a_cut_are_not_well_if_a_spend_without_certificates_fails` is expected to fail.
