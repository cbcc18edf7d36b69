# A burst of facts in batches

**Problem.** At [the full size](where-the-time-goes.md), 3 facts a second cost each payment 96 messages of membership, and 35% of the facts in bulletins were pending.
A lost provider makes 52 a second while a fifth of the relays are dead, and had never been run in a fleet with bulletins. Reading the code for that case found three faults.

1. **Bulletins lose nearly half.** Each fact has 4 relays in a leaf, of which 3 must speak, and in a burst each is told by one relay above. With a fifth dead, that is 55% by arithmetic.
   The rest come by comparison, rumour and poll.
2. **A bulletin names the surroundings that the jury signed.** Two neighbours that leave at once both have the old ones, so the second needs a poll at every node. The lab's liars lay in pairs.
3. **Each departure moves half of the roster in memory,** 1.6 MB at 40,000. A machine of 250 nodes would move 21 GB a second.

## The design

[The manual](../docs/membership.md#how-a-fact-is-adopted) has the rules, which need level 2. Fixed groups tell what they *have adopted*, by whatever road, and the members that this leaves.
That is a poll's answer without its question, so the proof is the poll's: 3 members of one known group have had those members. A departure takes 26 bytes, where it took 59.
All scopes that agree go in as one step, and their far departures leave the roster in one pass.

| Option | Verdict |
|---|---|
| More relays for each fact | On paper: 7 with two copies each make every node check a sixth of all certificates, from strangers |
| Fixed relays at the leaves, under the same tree | On paper: those few check every certificate, and the order is still the jury's |
| Ask upstream for all since a cursor | On paper: twice the messages, and 7 tellers already make up for loss |
| One group at the root | On paper: a third tick, and 5 faults there stop the whole fleet's batches |
| Batches in a calm too | On paper: at one fact a second they save a quarter of the messages, and make news take seconds. A write whose parent's group has changed meanwhile takes a round trip more |

## Figures

`LEVEL=1 cargo test -p thistle-membership batches::account -- --ignored --nocapture` kills 409 of 2,048 nodes in virtual time, with a tick of 1.67 s, so that facts crowd.
Nodes consist of membership alone. One run each, and counts are for each survivor.

| | Bulletins | Batches |
|---|---|---|
| Certificates, bulletins and batches | 894 messages, 181 KB | 461, 143 KB |
| Comparisons, rumours and polls | 985 messages, 56 KB | 74, 3 KB |
| Facts that a node lacks: at worst; usually | 66; 45 | 11; 4 |

Only the second column was run with the pass over the roster, whose gain is arithmetic and was not timed.
At this size a twentieth of the nodes are topmost tellers, so certificates are a third of those 461. At 40,000 they are 1 in 180.

**The floor** is 3 messages a tick for each 40 departures, if the tellers were known to be honest. We send 7. At 52 facts a second that is 9 datagrams a second, and at 3 it is 1.4.

**The cost** is with the topmost tellers, 224 nodes at most. Each gets three copies of each certificate in a burst, and checks one. At 52 a second we estimate 3% of a core.
Their places are fixed, so 5 faults in one such group leave a thirty-second of the fleet to comparisons.

## Pings

With that gone, most messages after a wide loss were knocks and their answers. The test `a_lost_provider_is_evicted_at_its_pace_and_with_few_pings` loses 80 of 400 nodes.

| | All messages, for each survivor | The median eviction, s |
|---|---|---|
| Before | 1,910 | 134 |
| One census serves a juror for 4 ticks, and a node with silent neighbours tests its own address only every fourth | 1,502 | 130 |
| The first of those, and jurors [join the third that endorses](../experiments/losses/join-the-third.patch) | 1,558 | 116 |
| All three | 1,438 | 114 |

Joining was left out: it raises the pace by a quarter, and so the handovers' load. The first guess was that jurors repeat the quick eviction's census of 64.
Remembering a wide loss spared none, since each juror takes that census only at the start.
