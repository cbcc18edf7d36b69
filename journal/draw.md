# The draw

**Problem.** Whoever can aim a node at an address captures a group with 3 nodes. With random places it
takes some hundreds (`docs/threat-model.md`). So one payment must buy exactly one unpredictable position,
with 2 of the drawing group faulty and no chain to take randomness from.

## Options

Only the last was built. The others were rejected on paper.

| Source of the position | Why not |
|---|---|
| Hash of the key or of the ticket | The joiner tries keys for free. |
| Hash of the ticket's certificate | Any 5 of 7 acknowledgements make one: 21 picks, and liars can re-sign without limit. |
| VRFs of 5 members named in the ticket | One crash after payment voids the ticket. |
| A threshold key for each group | There are 43,000 groups, and each join changes about 7. Each would need a key generation. |
| Feldman sharing for each ticket | Chosen. Members keep no state, and any 3 can open. |

## What changed from the first sketch

**Secrets are opened one by one, not as a sum.** The sketch had members reveal the sum of the dealings,
checked against the sum of the commitments. But a lying dealer can commit to a known value minus the
honest commitments. Approval would catch that, but approvals only protect the joiner, and a jury never
sees them. Opening each secret costs 32 bytes a dealing, and needs no proof of knowledge.

**An approval round.** Shares are encrypted, so the joiner cannot tell a dealing that will never open. A
dealing that 5 members approve has 3 honest holders. Publicly verifiable sharing would save the round
trip, at the price of more cryptography of our own; a join is in no hurry.

**All approved dealings, not 3.** Three are enough for secrecy. But 3 dealers must be in a known group,
so with exactly 3, one eviction or one closer newcomer could spoil the draw. A draw
now has 5 to 7. `two_members_that_crash_at_any_step_do_not_void_the_ticket` has two members evicted
before the admission is shown.

**The draw lives in a lasting slot.** The first version decided it in the slot of the coin at the node
key, as wallets do with intents. That stopped a second signature. But a coin's slot is dropped when its
spend is saved, and the join refused any key that had signed, so
`a_lost_directory_finds_the_draw_that_was_decided` failed: the price was gone and the draw with it. The
slot now belongs to a key derived from the node key. It costs about 6 KB at 7 nodes for good, once a
ticket.

## Churn voided paid tickets

The first release tied a draw to the group of its moment, and left the rest to the joiner. I had judged a fix
not worth a second protocol. The simulator then lost 454 of 61,068 tickets, in two ways: the holders of the
shares went before the joiner opened the draw, or the dealers before the jury saw it. Worse, I taught the
simulator to excuse that.

The last two of these were built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Draw again if the first draw cannot be opened | One honest share is enough for a joiner with 2 colluders. It looks, keeps quiet, waits for churn, and has a second pick. |
| Pay first, and fix a draw afterwards by ballots among the members | It needs two phases with certificates, a replicated lock, and its own mark for fairness. After all that, a draw that may have been fixed must still be opened by its holders, so the window remains. It opens at 3 honest members in the place of 1. |
| Re-share at each handover | The successors must agree on whose sub-shares to use, which is the consensus that handover avoids. And it must start before the ticket is saved, for draws that nobody has paid for. |
| Members seat the joiner themselves, at once | It changes what a jury accepts, for a node that cannot answer at its address. A stalled jury still outlasts the dealers. |
| The ticket holds its draw, and its group checks, opens and keeps it | Built as `d032d6f`. A ticket that reached nobody and went stale had to be replaced, so the node key signed twice. I thought that harmless. The simulator's `honest_burn` failed on it in about one seed in 3,000, and was right. |
| The same, but the ticket is fixed for good, and the draw is its child: a spend of nothing, by another key | Chosen. Only a key without money ever signs twice. The rule against a second pick is the old one, a key's one saved spend. The saved mark already outlives every group, so it can carry the verdict on the dealers too. |

**A new kind of spend, not a new digest.** Old nodes save any digest unchecked. Had the draw been told
apart only by its hash, one that was saved before an upgrade would have passed for checked.

**Replacing a stale draw is still a conflict.** A joiner that died just after deciding cannot know whether its
draw left. If that is stale, no member will take it, so the choice is between a sure loss and a small risk that
the two block each other. Three things keep the risk small. The joiner does not send the stale draw, since that would
hand it to the present liars. It waits 15 s for a lone member's copy to spread. And a rival after the save does not
matter to a jury. Stale means 3 members replaced, not 1: with 1, any change of view during the write would have
forced a second draw while liars held the first. Moving the draw off the money's key keeps the promise about
burns. It does not shrink the cases in which the seat is lost.

**The members hold a leaver back, not the leaver itself.** At first a holder stayed until it had seen the admission
with the group. Seed 1366 at `2edde98` lost a ticket to a holder that was cut off, never saw the draw, and retired.
Those who confirm a release are sealed, and so know every draw that may be saved. Letting them refuse also took
the leaver's bookkeeping away.

**A restart forgot the dealers.** Seed 12704, on the code that became `7aa71a2`, left a draw unsaved for good: three dealers had
retired and the members had restarted, so none knew a group with them in it. Members now also look in their stored
views and ask their neighbours, as they do for saved marks, and they keep taking up an unsaved draw by themselves.

**Two liars could pin a joiner to a stale draw.** Seed 35296 at `a76b7b8` was the last of 100,000 to fail. Only liars
held the draw, and they kept showing it as pending, so the joiner sent it for ever and honest members refused it. I first
filed this under a known limit, which was wrong: no honest node held anything. An honest holder passes a draw on, so one
that a majority refuses for the whole copying time is now replaced.

**A second wallet is refused, not helped.** A payment to a bare key leaves nothing at that key to look for. Paying
through a wallet derived from the node key would leave a note, at the cost of two more transactions. But a payment
that the first wallet has decided and not yet written would still be made twice. A slot that names the payer stops
both.

**The cost** is one more write, and about 6 KB for the draw and 1.2 KB for the admission at 7 nodes, for good.

One mutant, a ticket that holds another draw than it commits to, survived its script at first. The cheat asked for
the same position as in its previous try, so the jurors went on with that case and never read the new admission.

## What is left

Someone must be the first to reveal a share, and from then on the draw can be neither replaced nor opened
without its holders. That window used to be the joiner's absence. It is now the group's own write and one
exchange, unless the group is stalled. [An escrow](draw-escrow.md) has since removed the two cases that took only 2 liars.
