# A payment waited for a returning member's resend

**Found by** an independent reviewer (a model) of loosened tests. It came with [the deletion of tips](child-saved-after-parent-read-burnt.md).

**How it showed.** Two members fell silent just as two others returned. The next payment took up to 13 round trips of 80 ms, where 0.3.0 took 3.

**Cause.** A member whose questions are lost marks nothing. Once it was back, its checks waited for their timers, their pauses and their turns among the repeats, although a child needed its marks.

**Fix.** A check of a key *urges* that key's own check: it asks again at once, leaves the queue of repeats, or ends the pause after a check that got too few answers. Those questions urge the next ancestor in turn.
Every answer still belongs to a request that left after the write arrived. Nothing is urged while over 32 reads are under way, nor a read twice in 50 ms.

**Attempts that failed.** Resending only running reads left 17.5 round trips, since a long silence leaves most checks in the queue. Urging nothing while the link looks full left 13.5, since a short outage looks the same.

**Test.** `no_two_silent_members_make_a_payment_wait_for_a_timer`, in `crates/wallet/tests/wallet/round_trips.rs`, with no rest between the pairs.

**Cost.** Such a payment takes 4 round trips and not 3.5, since the member must still ask. Whoever asks after a waiting key can have its reads resent 20 times a second.
