# A member is a node that strangers can reach

**Problem.** A node whose public address had changed could still send. It kept its seat for two grace periods, and was then
readmitted at the dead address, since a return was not checked. Three such nodes among 10 stopped all payments while `status`
had nothing to say. A node behind a firewall that admits only replies passed every ping, because it talks to its jurors. A copied
folder, left running, went unnoticed.

## Who tests, and from where

These were weighed on paper. Only the first and the last were built.

| Option | Verdict |
|---|---|
| The node sends a datagram to its own public address (release 0.2.0) | Removed. Many routers forward nothing from the inside, so it could only ever be a doubt. |
| Ping from the juror's own port | It passes through the hole that the node's own traffic keeps open. The transport also sent an untrusted ping wherever the key was last validated, so a node could claim an address that was not its own. |
| A far member pings | It would also catch firewalls that filter by host alone. But it needs a relayed word, and a small fleet has no far members. |
| A second identity on a second socket, with the answer sent there | Jurors with a strict firewall would never hear the answer, and the ping would share the strangers' budget, which anyone can drain. |
| The juror's own key, from a second port, with the answer at its usual one | Chosen. It replaces the ping, so it adds no message. |

In `thistle-lab scale --nodes 200 --burst 30 --seconds 20 --payments 30`, an idle node sent 4.59 messages a second before and after, and 501 bytes
against 502. The node learns that it can be reached from the knocks that come anyway, and asks only in doubt.

## Moving

The node needs `f+1` members of one group to see it at an address, *and* to get through there, *and* its present address to fail.
Sight alone would move a node with a floating address to the address that it happens to send from. The new address is not stored: the
roster has it, and a restart tests both.

On real processes, 3 of 7 nodes sat in a second network namespace whose address was changed while four wallets paid in loops. They chose
the new address after 2.5 to 2.7 s. All 430 payments arrived, and the slowest took 4.7 s. That is one run of a debug build on a crowded machine.
An idle node needs up to about 25 s, as nothing tells it until its own pings fail.

## Copies

| Option | Verdict |
|---|---|
| Warn when the seat's address flaps | Too late: both have signed by then. And a copy with the same `advertise` never moves the seat. |
| The copy greets the seat's address itself | It fails behind a router that forwards only from the outside, which is where copies are made. |
| Jurors carry the greeting in their knock, and a keyed hash back | Chosen. One honest juror suffices, and no liar can make the hash. |

Only the process that is reached at the seat's address objects. Otherwise a liar could carry each one's greeting to the other, and stop both.

One seed in 20,000 did report that both had stopped. The copy had given way, and 0.4 s later the original finished a retirement that it had been
told to make, while the check still waited for another pair. The check was wrong. It now excuses that exit alone: a retirement that was asked for and completed.

## One address family

A seat has one address, and it is stored and signed. Two would have changed every fact, and an IPv4-only wallet would still need every
member to have IPv4. So a network has one family, and no socket needs dual stack. The price: a host with only IPv6 cannot use an IPv4 network, and a
network cannot change family.

## Smaller datagrams

1,232 bytes leave 1,153 for a message. Discovering each path's MTU was ruled out on paper, as nearly every peer is cold. The header
stays: a shorter stream would save 4 bytes and make a repeated nonce thinkable. Reserving room for one token and not two gained 11.

A `Post` of a 1,148-byte note is 1,234 bytes, so each of the 7 posts and every push would have taken two datagrams. Notes of version 2 travel
in 1,028. With `trace calm --rate 50 --seconds 20 --wallets 300` on 25 nodes, a payment took 331 datagrams in 0.2.0 and 332 now, one run each.
That compares whole releases, and not this change alone.

## Other wire versions

A plain notice of "my version is 3" could be forged by anyone on the path, and 0.2.0 would never send one. But its box differs only in the version
byte, and it answers an urgent challenge. So a client greets silent peers in the old versions, and the answer is authentic. A new wallet named
a running 0.2.0 network after 1.5 s. Nothing that a node could send makes a 0.2.0 wallet name the cause.

## Wrong guesses

- **That a node's jurors can tell it where it is.** The simulator renumbered 3 of 5 nodes with `f = 1`. No group of theirs had two members left to
  ask, and they stayed lost for good. Nodes on one line change address together, so a survey now turns to the seeds and other groups.
  At first it did so only when too few jurors answered. A later seed had one honest juror and one liar answer, and the node stayed out.
- **That only a copy at another address need wait before it serves.** One with the same settings gets no requests, but resumes the spends on its disk.
  Every start now waits for its knocks, during the round trip that checks its stamps.
- **That every return can afford a knock.** It took a newcomer from three one-way trips to five, just after its address had been checked. A juror
  now remembers an answer for a tick or two.
- **That a failing test of a whole group's retirement was due to knocks.** The old code took 15 to 21 s in 5 of 40 seeds too: the closest jurors left
  together, and each counted on the others to spread the fact. The next ones now stand by for a second, and all 40 take under 1 s.
