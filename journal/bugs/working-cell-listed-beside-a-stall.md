# A working cell was listed beside a stall

**Found by** the run `copies-one-home`, which now and then met a listed cell that it had not stalled. The record of that failure is lost, so the link to this cause is inferred.

**How it showed.** In virtual time, 3 members of one group died among 32 nodes whose fsyncs took up to 300 ms. In 12 of 16 seeds, up to 9% more of the addresses were listed at their eviction, mostly for 40 s. With quick disks, none of 24 seeds showed it. Wallets take coins in a listed cell for frozen.

**Cause.** An eviction merges the dead cell with working ones. A node gave the whole new cell the age of the stall, so it reported the working parts as long stalled while they sealed. They then stayed listed until a later check.

**Fix.** A stall's age stays with the addresses that had it. The other parts get the usual 30 s.

**Test.** `no_working_cell_is_listed_when_the_dead_of_a_stalled_one_are_evicted`, in `crates/node/tests/node/stalls.rs`.

**Cost.** A part that does stall at such a merge is listed 30 s later, like any new stall.
