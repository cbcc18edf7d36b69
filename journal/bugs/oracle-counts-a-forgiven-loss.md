# The oracle asked for the mark of a spend that was never saved

**Found by** the simulator, as seed 7087694 with `--aged`. An independent tester (a model) of the stated limits found the cause, and an independent reviewer (a model) confirmed it from the trace.

**How it showed.** `unrepaired` failed: a member lacked a mark after 10 minutes.

**Cause.** Two members of a group of 4 had marked the spend. One lost its disk at 8 s. At 14 s the network was whole, so the premise forgave the loss, and at 18 s it let a third member count as a liar.
The oracle still had the lost disk's word. With the marker and the liar that made a majority, which takes two faults where `f` is 1.

**Fix.** When a loss is forgiven, the lost disk's word no longer counts towards a new majority. Until then it does, and a mark that was due stays due.
The tester proposed dropping the word at the loss itself, which excuses more.

**Test.** `a_forgiven_loss_and_a_later_liar_make_no_majority` in `lab/sim/src/oracle/marks.rs`. Release 0.3.0 with this change alone passes the seed.
Its trace is the same until 69 s, and the storm ends at 64 s.

**Cost.** None. The product is unchanged.
