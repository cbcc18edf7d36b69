# A copied store never heard the neighbours that its last start had missed

**Found by** an independent tester (a model) of stores and the operator's tools.

**How it showed.** A node restarted while three neighbours were down, and was stopped. Its store was moved to new files. It then stayed out for good, and called all its cells stalled, though the network was whole.

**Cause.** A node ignores a neighbour that it started without, until that returns its stamp. The list is on the disk. A copy asks for no stamps, so it ignored those three for ever.

**Fix.** A neighbour is overdue only while it is being asked. The list stays on the disk, for a later `node moved`.

**Test.** `copied_stores::so_does_one_that_last_started_while_neighbours_were_down`.

**Cost.** None.
