# An upgraded node said that it served while it refused every wallet

It came with [the fix of lists that a restart lost](restart-unlists-dead-cell.md).

**Found by** CI, in which `a_network_of_0_1_0_goes_on` failed once.

**How it showed.** All seven nodes showed every cell as sealed. A `restore` that began then failed with "too few nodes answered". Repeated 88 times, that `restore` took 14 s every time, and 0.2 s with 0.3.0.
A request gives up after 15 s, so every test of an upgraded network passed by one second. An operator who waits "until no cell is unsealed", as the manual says, was misled in the same way.

**Cause.** At its first start on a store of an earlier release, a node spends 12 s finding the stalled cells, and serves no client. `status` and the metrics knew nothing of that.

**Fix.** Until its list is ready, the node shows its cells as unsealed. The tests of upgrades are unchanged, and now begin when the nodes do serve.

**Test.** `upgraded_nodes_that_say_that_they_serve_answer_at_once`, in `crates/node/tests/node/lasting_holes.rs`.

**Cost.** None. The wait is as long as before.
