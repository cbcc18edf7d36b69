# Thousands of waiting wallets starve their own payments

**Open.** **Found by** an independent tester (a model) of the limits.

**How it shows.** 3,500 of the lab's wallets shared a tenth of a core. In a burst of 150 payments a second, 2 to 5 a second ended, though the thread can do about 36. The product's programs have one wallet on a host, and recovered from a like squeeze.

**Cause.** Payments wait for a place, but their wallets' watches, bids and chores begin at once. The line in `crates/client/src/queues.rs` advances once for each pass over the ready tasks, and stands while those chores count as held up.

**Left to try.** Hold back what no payment needs while payments queue, and begin watches in the line's order. A trial of both ended 18 to 20 a second.

**Test.** None. It needs real load: the delay is the processor time of a pass over thousands of tasks, and virtual time charges nothing for running a task.
