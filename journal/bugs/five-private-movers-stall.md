# Five of seven nodes that moved to private addresses stayed stalled (a limit for six)

**Found by** an independent tester (a model) of fixes, on real processes.

**How it showed.** All cells were still stalled after 130 s. Four movers recovered in 5 s, and so did five that moved to public addresses.

**Cause.** A node sends to a private address on the word of members at public ones only if three of one group agree, and only two had stayed.

**Fix.** The mover signs its new address, those who stayed pass the signature on, and it counts as one of the three. It holds only until the seat next changes. So two liars still cannot aim a node at anything.

**Tests.** `five_of_seven_that_move_to_private_addresses_find_each_other_through_the_two_that_stay` and `a_movers_signature_is_one_of_the_three_only_if_it_is_its_own_and_current`, in `crates/membership`.

**Cost.** The wire has a new message, `Withdrawn`.

**What is left.** With one member left at a public address, its word and the mover's are just what two liars could send. No rule can follow them and [keep strangers out](stranger-reaches-loopback-through-node.md).

**Checked** by a model that did not write the proof, and it holds. Some mover must send the first datagram to another. Until then nobody but the addressee and the one that stays can know that address, so the other
movers' signatures add nothing. Were those two liars, and the address a stranger's, the sender would have heard the same.

`the_one_that_stays_and_a_mover_cannot_send_another_mover_to_a_private_address` pins the limit.
