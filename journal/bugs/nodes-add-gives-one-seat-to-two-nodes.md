# `nodes add` gave one seat to two nodes of a folder

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The folder was renamed while its nodes were stopped and evicted.

**Cause.** A seat's node was looked for only at its recorded path.

**Fix.** `add` leaves out every seat whose key a node of its folder holds. It does not record the new paths: that is still `keep`'s job.

**Test.** `a_renamed_folder_of_stopped_nodes_keeps_their_seats`.

**Cost.** None. Those seats are no longer looked up.
