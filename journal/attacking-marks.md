# Attacking marks without votes

**Problem.** [Dropping the votes](no-votes.md) changed the rules that guard the money. Its model covers one key and one change of
view, and the simulator's oracle was built on votes. The work below was done apart from that change, to break it.

## What the oracle has to see now

A vote was one message, sent to everyone, so the wire showed all. Now a member speaks in four ways: an acknowledgement, a vouch, an
answer to a check, and a record shown to a reader. And a mark may never be spoken for at all.

| Option | Result |
|---|---|
| Count vouches and acknowledgements on the wire | 30 of 200 seeds failed falsely. Records shown to readers were missed, and so were marks that lie aside |
| Count all four, and check each mark as it enters a node's log | Chosen. 800 seeds passed, and a false mark fails in the turn in which it becomes durable |
| Count a node as having spoken whenever it could have | Not built. More spends would count as saved, which weakens the check of parents |

A node in both the parent's and the child's group vouches to itself, off the wire. The oracle adds that one word when it is needed and the
node holds the mark. That had a hole: a false `Saved` mark counted as its own witness. The mutant `marked-seconds-saved` showed it by surviving.

## What it found in the product

No spend was saved twice, and no mark was false. These were wrong:

| Fault | How we knew | Now |
|---|---|---|
| Lone marks were asked about without end | A flood, below | A mark that all others deny is kept, and not asked about |
| Asking for the shares of a 0.1.0 ticket raised a coin's mark to `Saved`, which names no parent. By the audit's code, a burn of that parent would then be a false fault, for the price of a ticket | Reading each place that makes a `Saved`; then a test of the mark | Only a draw is raised |
| `Client::marked` stopped once five marks were out of reach, though it needs three. Two quick liars could hide a saved spend from an audit or a proof | Reading | It waits for three alike |
| A tip that was sent again was dropped as a copy for 10 s or more. Its write waited, and cost 49 checks | Reading; then a test | Copies are those within 400 ms |
| A wallet could credit a coin by a short read that left nothing in the history | One false `finality` violation in a real run, whose history was lost. This is the likely cause | Such reads are listed |
| A queued write said that it was tipped after its vouches had expired, and nodes learnt their timeout from that same wait | 4,000 settles took 39 s after an outage, where 20 are allowed, each about 1.2 s | Left to the client's queueing and timeouts |

**Lone marks as a flood.** One parent with 1,000 outputs, each child written to two of seven members, and then the parent burnt
(`crates/node/tests/node/lone_marks.rs`, virtual time). The seven nodes send 53 KB a minute when idle.

| Doubts about a mark that all others deny | First minute | Tenth minute | A marker retires in |
|---|---|---|---|
| Asked about in every pass | 16.3 MB | 4.5 MB | 15 s |
| Rationed once they have had 12 tries | 16.3 MB | 4.5 MB | 15 s |
| Rationed at once, to 8 a pass | 10.6 MB | 208 KB | 3 s |
| To 2 a pass | 10.5 MB | 135 KB | 3 s |
| Never asked about (chosen) | 10.3 MB | 53 KB | 3 s |

The second row was a wrong guess: with 2,000 doubts a pass is so long that twelve take over ten minutes. Asking is needless, since a member that marks
later says so in its log. Deleting such doubts would be wrong: the marker may retire, and two others may then mark the spend and complete its majority
with two liars. Its word is the third that lets the mark pass on. So each still costs two rows on disk at five members.

## Wrong alarms

The first 20,000 seeds raised four alarms in these checks, and each was the oracle's. A stand-in disk's burn was held against the real disk. A second
copy of a node, which the simulator removes, was bound to keep half of a conflict. A node that began to lie late was counted in a group that
was long gone. And when two liars came to share a group of four, they forged a seat in that same turn, which displaced one of them and so hid that the
premise had ended.

## Scripts, where storms are too slow

Storms catch a wrong parent in seed 0, and a mark copied on `f` words in seed 106. They did not catch a stripped copy or a raised mark in 150 s: a liar
must be the first source, and the honest marker only a witness. Vouches from two groups need one member to speak just before a change and another just
after. These, parked and borrowed vouches, and three ways to a second pick of seat are scripts.

Two older mutants turned out to be caught by luck. A vouch that skips the fsync fell in seed 38, and after unrelated changes in none of the first
several hundred, so it has a script too. `only-newcomers-catch-up` fails `blind_successor` in over a quarter of seeds, which ends them before the
worse checks that it must fail: those came at seed 1,542 in one build and 4,578 in another. Its hunt grew to 20,000 seeds. It now runs on past that check, and falls in seed 1.

## Large fleets

Trees, bulletins and staggered returns began at 256 nodes, which no storm reached. The size is now a setting, and 3 seeds in 32 set it to 0.
A leaf is a quarter of that size but at least one group, since a bulletin needs `f+1` relays. In 300 seeds, 28 acted large, and honest nodes sent 753 bulletins and
liars 30,822. A mutant that believes one relay falls in the first such seed.

## Argued, and left

- **The second for which vouches are kept starts when they arrive.** Whoever can hold back five members' datagrams can deliver them with the write, long
  after the parent has burnt. The child was signed before the burn and its parent was saved, so nothing is spent twice. A check's answer had a 3 s limit whatever the network did.
- **A parent is named by 16 bytes.** A payer that finds two transactions with one such id, in about 2^64 hashes, could confuse an audit or a proof. It could not spend twice.
- **Marks of 0.2.0 and new marks of one spend do not add up** to three words if the new ones name a parent. That takes a write that straddles the upgrade, two liars and a burnt parent.
- **One relayed tip makes 7 tips and 49 vouches,** aimed at any group. Each node serves at most 10,000 relayed tips a second. We did not measure this as a flood.
- **An audit does not count a saved spend of a burnt key that has no child.** Its coin counts as burnt either way, so the sums agree.

## The search of 100,000 seeds

Seeds 1,000,000 to 1,100,000 at `609425f` took 19 core-hours, and 14 failed. An earlier 20,000 had found a payment that was never credited, and a join
that spun for ever on a listed cell and took 32 GB. Neither had shown in the several thousand seeds that were run by hand.

| Seeds | Check | Cause |
|---|---|---|
| 1044002 | `parents` | The product: [a member counted twice](no-votes.md#wrong-guesses). Fixed |
| 1026428 | `forged_seat` | Outside the premise. With `f = 1`, a true eviction put both liars in one group. In that same turn they forged a seat and one liar's departure, so the oracle never saw that group. It [does now](exact-oracle.md) |
| 6 | `slow_burn`, `unrepaired` | See [conflicts](conflicts.md) |
| 6 | `stuck`, `unavailable` | See [the simulator](simulator.md) |

A second search, of seeds 2,000,000 to 2,100,000 at `cfda1c8`, came after those fixes. One of its 64 parts (2087500 to 2089062) ran out of time with no
failure printed. Of the other 98,438 seeds, 8 failed. [Their causes](exact-oracle.md) are three faults of the product and four errors of the oracle.
