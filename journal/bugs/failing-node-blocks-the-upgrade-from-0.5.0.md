# One missing store blocked the upgrade from 0.5.0

**Found by** an independent tester (a model) of the core and the operator's tools.

**How it showed.** Under the `nodes run` of 0.5.0, one node's store was a link to a missing disk. `nodes upgrade` failed at it each time, and `nodes service` printed no unit.

**Causes.** Only the new supervisor says that a node [was failing before](repeated-upgrade-stops-every-node.md). And the unit needed every link to lead somewhere.

**Fix.** A store that leads nowhere is a missing disk, whoever supervises. The unit names the link's target.
A node that fails for another cause under the old supervisor cannot be told from one that the new program has stopped, so the upgrade still ends there and names its failure.

**Test.** `a_store_on_a_missing_disk_stops_neither_the_unit_nor_an_upgrade_that_knows_no_past`. Its set-up was mended together with the fix, so only the tester's script was seen to fail without that.

**Cost.** None.
