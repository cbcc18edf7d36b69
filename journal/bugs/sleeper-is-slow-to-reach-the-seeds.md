# A node that had turned to the seeds could take minutes to reach them

**Found by** a model that reran a tester's script for [an earlier bug](sleeper-never-asks-the-seeds.md). The first fix had left it.

**How it showed.** One node of 9 was cut off and evicted, and the others moved. In one of 5 runs it still took itself for a member 120 s after
it got its link back and a fresh network file. It had learnt no move: its status counted the seeds' knocks as signs of life.

**Cause.** There are two, and membership's own tests have neither a transport nor kept contacts.

- The transport sent all for an untrusted address to the one at which that key was last validated, until 120 s of silence. The seeds were
  old neighbours, so every question for their new addresses went to the old ones.
- The node compares rosters with a contact at only half of its ticks, and picks that from all lists together. Nearly half are its former
  neighbours at their old addresses, so about one tick in four reaches a seed.

**Fix of the first.** If the validated address has been silent for 2 s, the address that the caller names is challenged too, and gets the message once
the key answers there. Of 30 runs before it one failed, and the slowest of the rest took 121 s. With it none of 30 failed, but the slowest took 95 s.

**Fix of the second.** At each tick, a node whose solitude lasts compares with one contact of each list. With both changes, 29 of 29 runs took 20 to 25 s.
The change was left out at first, since seed 58 of the simulator then failed `balance`. That was [an error of the oracle](oracle-misses-an-earlier-loss.md).

**Tests.** In `crates/transport`, `a_peer_that_moved_unseen_is_reached_at_its_new_address_at_once` and
`a_silent_peer_that_is_sought_elsewhere_still_gets_its_messages`. In `crates/membership`,
`returning::a_lonely_node_tries_its_seeds_at_every_tick_although_its_other_contacts_have_gone`.

**Cost.** A challenge, at the usual rate, to an address at which a silent key is sought. Up to three more comparisons a tick from a node that hears no group.

**Not explained.** Twice in over 300 set-ups the script's fleet did not settle after a move, and no node's log was kept.
The script picks a port that is free for TCP, which a node may hold for UDP, but nothing shows that this was the cause.
