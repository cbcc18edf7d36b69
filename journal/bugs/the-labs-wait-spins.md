# The lab's wait spins for a minute

**Found by** a reviewer (a model) that profiled nodes after a pause of 6 s. Two of four used 20 to 30 times their CPU.

**Cause.** A node that finds 32 quiet datagrams at once watches its letterbox for 60 s. With added delay, `Driver::wait` goes on waiting after a datagram, since the link
holds that back. It read only the main socket, so the letterbox stayed readable, and each poll returned at once. Only the lab adds delay, so no user's node spun.
It may have inflated the figures of `peak` and of the full size, up to 0.6.0.

**Fix.** A wait that goes on empties a watched letterbox.

**Test.** `a_flooded_node_behind_a_delaying_link_sleeps_while_it_waits`, which fails without the fix.
