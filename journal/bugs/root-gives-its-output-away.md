# root-gives-its-output-away

**Found by** an independent tester (a model).

**How it showed.** Run as root, `sign --out` gave the signed plan to whoever had put a file under that name.

**Cause.** `replace` keeps a file's owner, so that root takes no key file from a service. It did so in any folder, and for outputs too. A pipe or a link under that name was also used.

**Fix.** An output always belongs to whoever ran the command, and another user's pipe or link is refused. Other files keep their owner only if that user owns the folder.

**Test.** `nothing_that_a_stranger_has_put_under_a_name_gets_what_root_writes_there` in `crates/program/src/destination.rs`. It needs root.

**Cost.** A results file that root replaces is root's afterwards.
