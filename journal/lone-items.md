# Items that only one neighbour lists

**Problem.** Copying stored and relayed whatever one neighbour listed, if its signatures verified. Signatures are free,
and words and unmarked settles have none. So one liar could fill disks, stop seals and hold up retirements.

It cannot simply be refused. A newcomer hears 5 of the old group, of which 2 may lie and 2 may have missed the write.
So a saved spend may have one lister, and look exactly like junk.

## Options

| Option | Verdict |
|---|---|
| A word only beside its record | Built first, and kept as one rule. Alone it does little, since the liar makes up the record too. |
| Treat a copied spend as a waiting write: check its parents, show it, forget it | Rejected on paper. A marked spend has dropped its witness, so its parents cannot be checked. |
| A quota for each neighbour, over which it counts as silent | Rejected on paper. The liar fills its quota at each honest node with different junk. Those then pass their quotas with each other, and nobody seals. |
| The same, but a stuck seal takes more from all | Rejected on paper. It cannot tell whom to take from, so two liars double the junk at each change of view. |
| Delete junk that is ruled unsaved | Needs a new level, since an older neighbour lists it again. |
| **Remember who listed each lone item, and seal without them, item by item** | Chosen. No message changes. |

## The rules

They are in `crates/node/src/replication/intake.rs`. An item is stored if one of these holds:

1. Three members of one known group hold it.
2. It is bounded by what is here: more of a spend that is held or has a case, or the first rival of one.
3. Its source has allowance left. A mark of the spend refunds the charge, and otherwise it lapses after a day.
4. A seal has needed it for a second.
5. It comes with its witness, and its parents pass as those of any write.

Otherwise only its entry is kept, and the link moves on. A cell seals if its reports are closed, and for each lone item
are still closed without that item's listers. A neighbour with 16,384 lone entries is *crowded*. Its log is still read,
but it does not count as copied.

## Why it is safe

**No saved spend is hidden, and no posted note lost.** The handover already shows that every closed set has an honest
holder of all that was saved. Take any lone item. There is a closed set of which nobody listed it, and of which this node
has copied everything on that subject. So for that subject the node is as it would have been under the old rules, had
the listers been slow. A subject is one note, one clearance, or all else at one address, since a spend replaces a slot
and a word stands in for a mark.

An entry is never dropped because others deny it now. They may take the write a moment later, and the lister would not list it again.

**Releases.** By the above, a sealed member has a record of every spend that was saved before its view. Rule 2 then
takes a leaver's marks of those, as the rulings require, and [its words on them](bugs/waived-word-denies-a-final-payment.md). The leaver's other lone items were not saved, and it can save
nothing in this view. So they are waived. At the next change of view, or restart, that cell is compared with it afresh.

**Halves of a conflict meet.** Rule 2 needs no allowance, and a crowded log is read on. What a neighbour has seen pass
and what it only relays have separate allowances, in its log and in its offers. A liar can use up only an honest node's second kind.
A payer [can use up the first](bugs/acknowledged-half-leaves-with-a-retiring-node.md), but rule 5 needs neither.
In the log a burn of two unmarked halves looks relayed, so the member that saw their parents pass offers it as a stray.
An offer may now be seen and not stored, so a stray waits for 5 members, like a showing, and not for 3.

**No honest neighbour is silenced.** What it relays is put off, which does not stop its report from counting. If it is
crowded, as a node of 0.5.0 beside a liar will be, a cell that needs it copies all of it.

**The bound.** With 5 honest members that report and are not crowded, no seal needs an item that only liars list.
So junk comes in only by allowance: 2,048 items a day from one liar at each neighbour, and as many for all outsiders together.
Each can later grow to one whole spend and its rival. While 3 members of a group run 0.5.0, they pass junk on by rule 1.

**Going back.** The store's format is unchanged. Release 0.5.0 would ignore the table of lone entries and trust the cursors
behind them. So such a link is saved under another key, which that release takes for a stranger's and drops.

## What it costs

- An ordinary payment: nothing. A member that records a burn with no mark sends its group one more message, and writes one more row.
- Up to 16,384 rows of about 300 bytes for each neighbour, on disk and in memory.
- After a flood, a seal that hears only 5 members may pause for 1 s more.
- A half of a conflict whose parents passed at no honest node, and that a liar showed to at most two, may not reach the rest.
  Nor may one that at most two have marked, if their allowances are used up and they lose its witness before it is copied.
- [A crowded honest member](bugs/a-seal-that-needs-a-crowded-member-takes-junk.md) is copied during the pause, and not before it.
  That is why [notes and slots](bugs/one-liar-fills-an-inbox-with-no-toll.md) count as lone only at a very high toll.

## Tests

`crates/node/tests/node/junk.rs` has the floods and the seals. `thistle-lab sim --flooded --safety-only` gives nodes no
allowance and room for 4 entries, so that every seal rests on these rules. The mutant `seal-without-lone` takes the main one out.
With `--junk 4000` the allowances are the real ones, and liars use them up: they list other made-up settles to each neighbour, and withhold some.
No mutant is known that only junk exposes: `forget-lone` is caught without it too, and two that forget entries only after a flood survived.
