# Each repeat of an upgrade stopped one more node

**Found by** an independent tester (a model) of the fixes to stalls and services.

**How it showed.** With a fault that failed every restarted node, three runs of `install && nodes upgrade` left none of three up. [Passing over broken nodes](dead-disk-blocks-nodes-upgrade.md) had caused this.

**Cause.** A node counted as broken if it had failed on another program, and each install is another program.

**Fix.** The supervisor goes by how the failures began, and no longer by programs. Those that began with a restart that it was asked for block every upgrade until the node works.

**Test.** `but_no_repeat_passes_over_one_that_an_upgrade_has_stopped`.

**Cost.** Under a supervisor of 0.5.0, only nodes whose directories are missing are passed over.
