# A name that hung held up the other named seeds

**Found by** an independent tester (a model), on real processes.

**How it showed.** One of 7 names took 20 s to fail, and the rest failed only for the first 2 s. `sync` gave up, and blamed UDP.

**Cause.** Names were asked in rounds, and a round ended with its slowest name. Nodes had the same rounds, and `node join --network` waited for a whole one.

**Fix.** Each name has its own loop, with one question open at most. `join` goes on once `2f+1` have answered, or `f+1` after 5 s. `thistle network` still waits for all, since it reports on each.

**Test.** `a_name_that_hangs_holds_up_neither_another_try_of_the_rest_nor_their_result`, in `crates/runtime/tests/names.rs`.
