# Liars could have an honest member of 0.5.0 evicted

**Fixed before any release. Found by** a model that read the code. It has been shown only on the virtual network.

**How it showed.** A seat that answered every ping, and ignored its group's call for a new incarnation, was evicted after 90 s. Release 0.5.0 obeys only once an hour, and four near liars can make the call.
So during an upgrade they could choose whom to evict, and bring a third liar into a group.

**Cause.** The fix for [a lone departure](lone-roster-fact.md) took ignoring the call for a fault. Nothing tells 0.5.0 from a later release, since both have level 1.

**Fix.** The eviction is gone. It can come back with a level whose every member obeys.

**Test.** `a_seat_that_is_heard_and_ignores_its_group_is_not_evicted`, in `crates/membership/src/tests/returning.rs`.

**Cost.** A node that alone holds a liar's departure stays alone again, as in 0.5.0. That gives no wrong answer. `so_they_do_if_the_seat_is_a_liar_that_does_not_help` is expected to fail.
