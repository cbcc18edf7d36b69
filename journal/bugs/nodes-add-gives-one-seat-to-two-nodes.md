# `nodes add` gave one seat to two nodes of a folder

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The folder was renamed while its nodes were stopped and evicted.

**Cause.** A seat's node was looked for only at its recorded path.

**Open.** `a_renamed_folder_of_stopped_nodes_keeps_their_seats` shows it, and is expected to fail.
