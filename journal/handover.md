# Handover without consensus

**Problem.** Majorities of two groups that differ by one node can share only two nodes, and both may lie. So
a single join or leave breaks 5-of-7, unless something ties the new group to the old.

**Rejected on paper.** A committee that signs each roster is a coordinator. Sections with their own consensus
and threshold keys need splits and merges, which Safe Network gave up as too hard.

## The rule, as found in a model of one address

The rules in [docs/handover.md](../docs/handover.md) were found with a random-schedule model before any
product code existed. Violations in 300,000 schedules, at 3-of-4 / 5-of-7, with one rule left out:

| Rule left out | Violations | Stuck |
|---|---|---|
| None | 0 / 0 | 0 / 0 |
| Catching up at all (plain Kademlia) | 59,893 / 63,128 | |
| Members that stay catch up too | 2,918 / 1,187 | |
| Following other repliers' lists | 164 / 91 | |
| The answerer adopts the asker's view | 2,460 / 3,016 | |
| A node that came and went unseals | 88 / 50 | |
| A released node points to its successors | 3,152 / 2,438 | |
| A released node's reply does not count in that view | 10 / 1 | |
| Records are confirmed before release | 3 / 0 | |
| Excusing takes 3 repliers, not 1 | 26,741 / 21,906 | |
| Excusing old views | 0 / 0 | 51 / 6 |
| Farewells | 0 / 0 | 20 / 27 |

**Wrong guesses in the model.** Its first version passed 100,000 schedules and was unsafe. Two variants that
were broken on purpose passed too, which showed that the search was too kind. Once it tried the worst subset of
replies first, it found two real faults: a released node's empty reply was combined with replies that its
successors had sent before they sealed, and a node dropped its own vote on release, came back and voted for
the rival. The second version was safe but could stall for good, because the model had no restarts and let
leavers exit only after healing. Excusing and farewells came from that.

## From one address to all of them

The model leaves open what a view is for many addresses, how far a node looks, and where a joiner's first
base comes from.

**Views are by prefix.** A view is all facts under the longest prefix that holds the address and a whole
group. That is the model's radius rounded up to a power of two, so it only adds changes of the "came and
went" kind, which the model covers. A whole zone then shares one view, one digest and one round of asking.

**State is by cell.** Sealing a zone at once would be simpler, but then one stalled group would stall its
neighbours. Cells are closed under intersection, so state is kept for disjoint cells, which are cut at each
change and merged again when they agree. The model's rule is run on a region's first address while the
region shrinks to where every step would have gone the same way. So the rule is written once, in the
model's own terms.

**Past views travel as differences.** A list of live members would be smaller, but cannot say which of two
views is later: it does not tell "never heard of that node" from "saw it come and go". A full list grows by
about 2,900 seats a year. Both sides have the same current view, so the difference from it is enough.

**A node without a base does answer.** The starting design keeps it silent. But a view whose members had
never followed the address could then be neither heard nor excused. Such a node has never voted there, and
lists every view from the moment that it first answers, which is all that the intersection argument needs of
it. What it cannot do is anchor a closed set or excuse a view.

**A join is two facts.** Copying ahead means reading a neighbour's inboxes, which a stranger must not do. So
a ticket first gives a seat that is in no view. The node then copies and gets its bases, and takes an
incarnation by the same path as one that returns.

**The answerer does not merge the asker's view blindly.** Facts need proof, so a differing digest starts an
exchange of facts, and the report follows as soon as the views are equal. The fence is the same: no report
leaves before its view is on disk.

**A view that lasted less than a turn is not owed.** A node that took two facts in one turn used to owe the view between them.
In one seed that view named two lost members, though no roster that anyone acted on did, and its cell stalled for good. The node
had neither voted nor reported there, so it may as well have heard of both facts at once.

[copying.md](copying.md) has what changes when a report and its records no longer travel together, and
[simulator.md](simulator.md) has what the simulator then found.

## Safe at any rate is not live at any rate

Each fact starts the hearings near it again. When a fleet on real processes retired 6 nodes every 2.4 s, all payments
stopped from the third wave on: facts came faster than seals, the lists grew, and judging them made the seals slower
still. Nodes now take turns. One that wants to join or retire waits until its cells are sealed and its neighbourhood
has been still for about a second.

That alone was not the cure that we expected: the same run still stalled for 97 s. Most of the time went to copying
every kept farewell for every cell at every report. Both changes were needed.
