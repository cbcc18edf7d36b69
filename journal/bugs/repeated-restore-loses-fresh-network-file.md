# repeated-restore-loses-fresh-network-file

**Found by** a developer (a model), from a tester's lead.

**How it showed.** A `restore` with an old network file timed out, and advised putting a current file in the folder. Its repeat put the old file back, and failed on a healthy network.

**Cause.** [A repeat took the given file](repeated-restore-ignores-its-network-file.md), whichever was the older. A file has no date to go by.

**Fix.** The given file replaces the folder's only if it leads to the network, and with fresh seeds if its own are worn.

**Test.** `a_repeated_restore_takes_the_network_file_that_works` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** A repeat with another file takes a round trip more, or up to 10 s if that file is dead. In an outage the folder keeps its file, and says so.
