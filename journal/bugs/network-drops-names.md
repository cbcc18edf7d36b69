# network-drops-names

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Writing a published file again from a node removed its named seeds.

**Cause.** Only the names of `--from` were kept.

**Fix.** The replaced file's names stay, unless `--from` is a file with names of its own.

**Test.** `a_published_file_keeps_its_names_when_it_is_written_again_from_a_node` in `crates/thistle/tests/commands/advice.rs`.

**Cost.** None.
