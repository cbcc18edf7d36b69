# A copy at a private address was never told to stop

**Found by** the simulator, as `copy` failures of two seeds, before any release had it.

**How it showed.** Two processes had one key, one at a public address and one at a private one. They took the seat from each other in turns, and neither exited.

**Cause.** The [fix for relaying to private addresses](stranger-reaches-loopback-through-node.md) also dropped the public process's objection, since it names the private one.

**Fix.** A node remembers the last 64 seated processes that asked it for a knock. It passes an objection on to one of them, if that has the objector's key. So it still sends to no private address on a stranger's word.

**Test.** `relaying::a_copy_at_a_private_address_is_still_told_that_its_seat_is_taken` in `crates/membership`.

**Cost.** 4 KB of memory.
