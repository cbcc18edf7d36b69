# A node that stood aside never renewed its network file

**Found by** a developer (a model), by reading, and shown on real processes.

**How it showed.** A node that stood aside still had a file without one working seed after a minute. A member replaces that within 4 s.

**Cause.** Only a node that serves renewed its file, to be sure of its roster. One that stands aside follows the roster just as well, and may stand aside for years.

**Fix.** It renews its file too.

**Test.** `a_node_that_stands_aside_renews_its_network_file`, in `crates/thistle/tests/commands/machines.rs`.

**Cost.** None.
