# Three busy copies far from the nodes wait over 5 s (open)

**Found by** [an independent tester](../waits-for-a-turn.md) (a model).

**How it shows.** Three copies write without a pause. At round trips of 600 ms, the longest wait until an entry is decided is 5.0 to 5.6 s. At 800 ms it is 6.6 to 9.6 s. Nothing is lost.

**Cause.** A turn takes a `Prepare`, a head, and half a round trip each for a rival to see that and to be heard: two round trips, if they overlap well. Both rivals then bid, and the lower one's promise hides the last head's votes from the higher.
So the winner must have that head decided again, which makes three. A ring of three takes nine round trips, and at 800 ms even six are 4.8 s.

**Tried.** [Several changes](../far-turns.md) halved the waits. Having the last leader bid late, and sending entries along with the adopted head, gained another tenth and were dropped.

**Left to try.** Members could report their votes to every bidder. Only a leader that proposes other copies' entries would get well below 5 s, and that is another protocol.

**Test.** `none_of_three_far_copies_waits_5_s`, in `crates/log/tests/log/turns.rs`, is expected to fail. `far_copies_take_their_turns_in_a_ring` holds what was gained.
