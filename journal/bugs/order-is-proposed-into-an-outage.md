# An order is proposed into an outage (open)

**Found by** the wallet's tests, when they were [carried over to the log](../replaced-wallet-tests.md).

**How it showed.** A running wallet is cut off, and gets an order. In 0.4.0 it proposed nothing, so a cancel always won. Now it proposes the order. If a member of a home hears that, a cancel is too late, and says so.

**Cause.** A wallet that leads the log sends an intent as its first message. It cannot know of an outage before some message goes unanswered, and a later leader must adopt what one member shows.

**Why it is open.** Asking first costs every such payment a round trip, as it did in 0.4.0, and `check_first` does that. Asking only after a quiet spell would slow just the lone payments that now take 3.5 round trips, and would still miss an outage that begins under load.

**The attempt that failed.** Every order with an id was made to check first. The test below then passed, and 12 of the wallet's other 432 failed. Eleven pin its waits, such as the promised 3 round trips, which became 4.
In `they_do_in_one_short_run`, where copies take turns, a payment was kept out for 14 s.

**No check closes it.** An outage can begin just after the last answer, and the proposal then goes into it all the same. The cancel's answer is true either way.

**Test.** `an_order_with_a_new_id_proposes_nothing_in_an_outage`, in `crates/wallet/tests/wallet/cancels.rs`, is that of 0.4.0, and is expected to fail.
