# A running node marked a backup as the original

**Found by** an independent tester (a model) of the fixes to nodes and stores.

**How it showed.** Backups replaced the files of seven running nodes, which were then restarted. None noticed, and coins paid twice. Release 0.5.0 did so after a clean stop. [Mending marks](scrub-skips-the-origin-files.md) had made it so after a crash too.

**Cause.** A mark names whatever files lie in the folder, and not those that the node has open.

**Fix.** A node compares its open head with the folder's before each mark, and with its other chores. If they differ it exits, since it is also writing to deleted files.

**Test.** `restored_stores::so_is_one_that_replaces_the_files_of_a_running_node`.

**Cost.** Two `stat` calls for each round of chores.
