# How roster facts are made and believed

**Problem.** Handover counts a reply only if both nodes have the same view. So a fact that one honest
node adopts and the others never do takes that node out of its groups for good. And `f` liars must
not be able to plant a fact, though any five keys can be made to look like some past group.

## Options

| Option | Verdict |
|---|---|
| A fact is a record, committed at its position and handed over like a spend | Rejected on paper. A node with a stale roster cannot do a quorum read at a group that has been replaced, and every node holds all facts anyway. |
| One round: `2f+1` signed endorsements, `f+1` of them from a known group | Rejected on paper. Liars collect the endorsements and show them to one isolated node. The endorsers hold nothing, so once their group is forgotten the fact can never spread. Also, the other `f` signatures could be anyone's, so 2 liars and 1 honest juror with a bad link could evict a node. |
| Signed endorsements, then signed confirmations | Rejected on paper. It closes that gap, but signed endorsements never lapse, so liars could collect an eviction over months. It also signs twice. |
| Bracha's broadcast: unsigned endorsements that lapse, then a signed, durable vouch that `f+1` vouches also trigger | Chosen. A certificate means that `f+1` honest jurors keep pressing for the fact. |

Beside certificates, a node adopts what `f+1` members of one known group hold. That covers any age.

Rules were taken out one at a time to see whether the tests notice:

| Rule left out | Test that fails |
|---|---|
| Vouching on `f+1` vouches | `a_certificate_shown_to_one_isolated_node_still_reaches_all` |
| Endorsements lapse | `endorsements_from_different_times_do_not_add_up` |
| `f+1` vouches or holders, not `f` | `two_jurors_can_plant_nothing` |
| `f+1` seeds, not `f` | None at first, because only one lying seed gave a false digest. `two_seeds_alone_are_not_believed` was added. |

## When too few hold a fact

Bracha's argument is for one fixed group. Here the jury changes while it votes, and honest jurors stop pressing once they
adopt, are pushed out, or exit. In 100,000 simulated seeds 23 ended stuck, and five more burnt late. Twelve of the stuck ones
still replayed at `4025be8`. In seven, some honest nodes held a fact that the others never confirmed, and two more looked like
the same for a move. One node was far behind, one fleet had shrunk to two, and one stall was [the handover's](handover.md).

| Option | Verdict |
|---|---|
| Ask one more group, at random (`927b3eb`) | Tried, and no better. The holders were too few for any group. |
| Make the jury exactly the group, seat included | Rejected on paper. It does nothing for a lone holder after the jury has changed, and a dead seat would use up a fault, so three dead neighbours could no longer be evicted. The seat now votes, and the next member still does. |
| Let the holder force a newer fact, such as a new incarnation | Rejected on paper. Nobody can tell the holder from a liar, who could then make its neighbours flap. |
| Let a node check a certificate against any subset of the facts that it holds | Rejected on paper. Liars would pick the subset, and the premise covers only rosters that a node really had. |
| Certify whole views in a chain | Rejected on paper. It is the only option with a full proof, but juries overlap all round the space, so the chain would order every change. |
| The holder keeps the certificate, and `f+1` signers from a group that the doubter has had prove the fact | Chosen. Signatures outlast a liar's silence and a leaver's exit. |

One honest signature already makes a fact true. The other `f` were only ever there to carry the jury, and a kept certificate
does that too. Far nodes keep none, so they still need all `2f+1`.

Past groups had lived in memory only. They are now on disk for the neighbourhood. That also serves a fleet that raced down to
two members, one of them a liar: its former members vote, counted in a group that they once formed. We had rejected former
members as possible liars, which is true only if they are counted in a group that never was.

| Rule left out | Tests that fail |
|---|---|
| Showing the certificate | `a_lone_holder_convinces_all_after_the_signers_left_and_everyone_restarted`, and one more |
| The past on disk | The same, and `a_fleet_with_one_working_member_left_is_refilled_by_its_former_members` |
| Counting `f+1` in the group, not the jury | `three_liars_in_a_jury_but_in_no_group_can_plant_nothing` |

The simulator had excused stranded nodes, and juries with `f+1` faulty members. With both excuses gone, all 22,554 storms of up
to 9 founders in the same 100,000 seeds ended with one roster (`ca59888`).

Seed 96152 at `e7cf482` still stranded one. A node that had heard only departures took its fleet to be short, and so adopted its
own return on its own vouch and two liars'. Nobody else had ever had those three in one group. But a return needs no evidence
except the node's wish, so a seat whose own fact is doubted now petitions again.

## Forgetting left facts

At full scale 10 million nodes leave in a year. Held in memory, at 96 bytes each, that is 1 GB. Only a seat's neighbours need a left
fact for their views. But everywhere else it is also what refuses an old certificate, since a certificate has no date.

| Option | Verdict |
|---|---|
| Drop far left facts after a while | Rejected on paper. A liar replays the seat's certificates, which stay good while 5 of their signers remain. It can then fill a node's far groups with dead keys, and that node checks parents there. |
| Drop one once its jury has been replaced | Rejected on paper. Long-lived members never are, so memory is not bounded. |
| Confirm each far arrival with its own group | Rejected on paper. 40,000 strangers ask the same 7 nodes at every join. |
| Date each fact. Drop old far left facts, and refuse certificates that old | Not built. The word of 3 holders has no date, so 2 liars and one honest laggard could bring a seat back, unless a node that is far behind starts afresh. A key could take a second seat. It needs a second sum for neighbours, and a way for an evicted and wiped node to find its seat. And it leaves views as large as they are. |
| Keep the neighbourhood in memory, and the rest on disk out of the roster's sight | Rejected on paper. Handover reports on zones five bits away and follows any cell whose records it holds, so a view could go back. |
| Keep any idle seat on disk, behind the roster's own lookups | Chosen. No rule or message changes, so a test can compare every answer with that of a roster in memory. |

A second store, and not tables in the first, lets the roster read without a lock on the path of payments. The price is an order
of writes: the second store syncs first, the first one's fact counts where both have a seat, and the first notes how many syncs
it relies on. Sums are stored for prefixes of 12 and 16 bits, so a comparison reads rows by the dozen, and a restart reads no old fact.

That missed the targets at a year: 42 MiB against 20, 0.33% of a core against 0.1, and
a first roster in 523 s against 10. That run shared its cores with a build and the simulator, and nearly all members that
the newcomer could ask for pages were silent. The seeds' budget alone would make it 2 minutes.

- We guessed that the roster was all that grew. Views were the surprise: each lists about 2,400 left facts after a year, and a
  node stores one for each of its cells. A model of 40,000 random positions gave a farewell of 312, 449 and
  645 KB (1st, 50th and 99th percentile), against a message limit of 256 KiB.
- A smaller cache and journal for the second store took a node with 1 million from 24.5 to 23.2 MiB, in one run each, with
  other changes between them. Spare room in the index
  of keys, to save the hole that its move leaves, gained nothing.
- With every idle seat moved at once, 2,500 simulated seeds (`sim --shelves`) and a `storm` on 40 real processes broke no promise.

So a year still needed left facts to end, in views too. [Old networks](old-networks.md) says how they came to.

## Spreading

A replacement is three facts (seated, live, left), so 3% churn an hour at 40,000 nodes is one fact a
second. Payload received by each of 1,000 nodes at that rate:

| Last step of the tree | Bytes a second | Messages a second |
|---|---|---|
| No changes at all | 11 | 0.8 |
| Two relays both send the certificate | 1,149 | 3.4 |
| The second sends the bare fact, and the certificate on request (chosen) | 735 | 3.4 |

The price is 300 ms and a round trip for nodes whose first relay is dead. The nearest 28 nodes, whose
payments wait for the fact, get three full copies directly. With 0%, 5% and 25% of 40,000 nodes dead,
the tree reached 100%, 99.8% and 92.7% of the rest within three trips. Comparing sums repairs the
remainder.

## Bootstrap

One digest of the whole roster would seldom be the same at three seeds, with a change every second.
Counting each fact by itself would let liars leave seats out, and so shape groups. So seeds agree on
pages of 128 facts. With two seeds down, 10 facts a second and 90 ms round trips, 40,000 facts took
2.3 s and 2.6 MB, or 4.3 s with 5% of messages lost.

## Wrong guesses

- That periodic comparison was enough for whatever the tree missed. When 70 nodes joined 10 at once,
  none got news of the others, because news goes to known members only, and rosters took 21 s to
  agree. A node now compares again 300 ms after its own seat changes, or after it learns anything by
  hearsay.
- That a move could wait for its vote like any other fact. The simulator moved two jurors at once:
  each sent its votes to the other's old address, for ever. Neighbours now ask a mover directly.
- That jurors could keep a fleet from shrinking below one group. The simulator found three juries that
  each allowed the last departure, after which no jury had a majority to let anyone back. A short jury
  now lets a node in with fewer votes.
- That a short fleet always has someone to call back. In a fleet of 8 both liars were evicted at once, and stayed
  away. A juror had endorsed one departure and then the other, because that one's position came first. It now waits for
  the first endorsement to lapse, and the last spare needs so many votes that two such counts share an honest one.
  Letting a group of 6 seal was rejected on paper: with 2 silent liars it could never be heard again.
- That a jury is as good as a group. For a live seat it takes in the eighth nearest node, so it can hold
  3 liars while every group holds 2. An independent check on real processes caught such liars planting
  a seat and evicting an honest node. Every count of `f+1` is now made in a true group.
- That a budget for each second would do against floods. A flood across the end of a second got two
  budgets. Each sender now has a debt that time pays off.

## Still open

- A certificate convinces only a node that has had `f+1` of its signers in one group. Enough changes at once, seen in
  different orders, could still strand a holder.
- A liar can feed a node that is far behind only the departures, which are all true, and so thin out
  one of its groups. The premise covers such rosters, but it is a stronger premise for that.

## Why an adopted fact spreads

The first honest node that adopted a fact had a certificate, and nodes near the seat keep that and show it to doubters.
Once the honest members of one group hold the fact, their word convinces everyone else. [One case](bugs/lone-roster-fact.md) is still open.
