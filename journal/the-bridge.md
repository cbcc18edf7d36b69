# The bridge: a change of group pauses no payment

## The problem

Any change of view unsealed a cell for 143 to 172 ms, and a payment needs four cells. With CPU to spare, that was the main cause of 47% of the waits over 400 ms.
A parent's certificate of an earlier group caused 12% more, since every member then read the parent. [The manual](../docs/handover.md#the-bridge) has today's rules.

## What each change gains

`cargo run --release -p thistle-sim --example calls SCENE SEED` runs in virtual time, so work is free. 200 nodes at 80 ms take 1,800 payments in 30 s, from 200 wallets on 4 hosts.
In `changes` a twentieth of the nodes is killed, evicted and restarted. In `peak-changes` it is 16%, and 5% more lie. The median is 248 ms in every run.
Each cell has the p99 and the longest wait in ms, and how many payments took over 1.25 times the median. [A patch](../experiments/bridge/options.patch) turns each change off.

| | `changes` 1 | `changes` 2 | `peak-changes` 1 | `peak-changes` 2 |
|---|---|---|---|---|
| Neither | 363, 674, 42 | 331, 509, 30 | 515, 695, 98 | 610, 899, 102 |
| Certificates alone | 340, 551, 26 | | 499, 726, 92 | |
| The bridge alone | 329, 413, 19 | | 332, 578, 61 | |
| **Both** | **250, 332, 7** | **250, 412, 8** | **330, 511, 37** | **332, 654, 33** |

Messages for each payment moved by under 2%. These runs came before a wallet kept a certificate whose signers had stayed, and while sealed members still took an earlier group's vouches.
The change has not been timed by itself on real nodes.

## The model

A SAT model searched all schedules, groups and placings of liars, with concurrent, skipped and recurring views. It asks whether two quorums can miss each other, and whether a majority can deny a saved
spend after a ruling. The rules hold at 5 of 7 for 4 views on 11 nodes and 5 views on 9, and at 3 of 4 for 6 views. It omits cells, rolled-back disks and liveness.

Random search is weak here: a trial of `whole-name` passed 200 seeds. So each rule that lost is a mutant `bridge-NAME`, with a script in `lab/sim/src/bridge_scripts.rs`.

| Rule that lost | Counterexample | Script |
|---|---|---|
| `whole-name`: name all 7 after one change | Two concurrent evictions each seat the liar, and the two sides share no honest signer | `seated-liar` |
| `stay-sealed`: an unchanged group stays sealed | A member seals unheard, though a group between has saved a spend | `unheard-seal` |
| `old-name`: name the base until the seal | A member reports in a new view, and then completes a quorum that is no majority there | `reported-rival` |
| `base-only`: only the base narrows | The same, once the first group is back | `returned-group` |
| `three-sealed`: the newcomer counts once 3 say that they are sealed | The one honest seal is from an earlier view with the same group | `returned-group` |
| `owed-only`: only owed views narrow | A displaced member tells a ruling that it lacks a mark, does not bind, and later completes the certificate | `unbound-returner` |
| `denies`: deny without a ruling | A saved spend reads as unsaved | `bridged-denial` |

**The model assumed that a node's own mark outlasts its release. The code keeps less:** only while a group in which the node has been could form again (`own_groups.rs`, which the script `returners-denial` and its mutant hold to).
So the model was run again with that rule: a release drops the mark, unless the certificate's group is that of the same or a later view. It holds at 5 of 7 for 4 views on 10 nodes and 5 views on 9, and at 3 of 4 for 6 views.
If a release always drops the mark, it fails, with or without the bridge. A name always belongs to a view that its signer has had, so `own_groups` sees bridged groups too.

Two other things came after the model.

- **A stalled cell repeats settles** in the group's id, unsealed. Such a word may now add up with bridged ones. That stays within [the stated exception](../docs/promises.md#what-a-stalled-cell-answers): the five are of one group, and three are honest and hold the mark.
- **A switch of level** opens a new handover, which has no bridges. A member that bridges at the old level counts only within its base, which every hearing at the new level meets. So a switch still pauses a cell once.

## Where the first design was changed

| It had | Now | Why |
|---|---|---|
| One newcomer | Two | When a sixth of the nodes is lost, many groups have two changes at once. The model's rule has no limit. The name has one, since a client tries all pairs |
| One name in a certificate | Each signer's own | Members seal at different times, and with 2 to 4 sealed no name had 5. Two spare bits of a signer's place carry it |
| The client counts the largest set | The id, once that has 5 | Two liars could leave out one honest member, and so keep the largest set from ever agreeing |
| A list of views in each duty | The survivors of each cell | The duties, their stored form and the reports stay as they were |
| No listings | A member is read in the name of its first page, and again once it has sealed | |
| The base's vouches | Those of a recent group whose five signers are members, until the seal | Two former members and two liars would otherwise need only one honest vouch |

## Certificates of an earlier group

A member takes one whose five signers are in the group that it names, and in the present group with the same disk. Three of them are honest, whoever has stolen former members' keys.
After a live member is displaced, 2 certificates in 7 survive. After an eviction, all do that were signed since the loss.

**Seven signatures would make that all of them, and were not built.** A wallet would wait for two more answers or keep listening, each write would grow by two fifths of its certificates, and 0.6.0 takes exactly five.
A wallet that knows the new group already fetches a new certificate beside its intent, so only one with a stale route would gain.

## Cost

A request that is bridged in a narrower name is served twice, for clients of 0.6.0 and in case too few survivors answer. No message or stored form changed.

## A fleet of two releases

`thistle-lab run --releases` ran 20 real nodes at 80 ms for 70 s, at level 1, with double spends, 3 joins, 2 losses, a retirement and a restart. Half or a fifth of the nodes were 0.6.0, under the wallets of each release.
In those four runs all 4,770 payments became final, with no violation. With new wallets and a fifth old, 37 lines of the history had certificates with bridged names, and both checkers passed it. With half old it was 4: a bridge needs five new survivors.

## What still waits

The roofline is no further round trip. A twentieth lost meets it at the p99, and `peak-changes` is one round trip above it. In its second run, all 33 slow payments began while evictions or returns were spreading.
They were not traced one by one. By the rules, these still wait:

- A request that arrives while some members have a fact and others lack it. Their answers name two groups. Letting a member answer in the asker's older group would end that, but the argument about dropped marks would no longer hold.
- A group with three changes, or with two and a bad survivor.
- **A host with stale routes.** With a host for each wallet (`--hosts 200`), `changes` went only from 371 to 331 ms, and from 210 slow payments to 100. In the commonest traces the parent's certificate had lost a signer, so the members read the parent.
  Six or seven signatures would cure most of that.

Reports that carry the newest items would shorten the seal, which few payments now wait for. They were not built.
