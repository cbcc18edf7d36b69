# A node on a sound disk exited and blamed the disk

**Found by** an independent tester (a model) that recorded clients under load. It came with the parity files, and was in no release.

**How it showed.** A node exited with "the disk failed: No such file or directory": once under plain load, and in 3 of 3 runs in which calls on the parity files were slow. Nothing was lost.

**Cause.** `private::open_file` made a file, and then looked at its permissions by its path. The threads that flush, merge and scrub all write and delete parity, so another could delete the file in between.

**Fix.** It looks at the open file. The tester proposed a lock, which would not have covered pruning, and is not needed: parity may be missing, and two writers write the same bytes.

**Test.** `a_file_opens_although_another_thread_deletes_it` failed within 0.2 s before the fix. It is a race, so it was not committed as an expected failure.

**Cost.** None.
