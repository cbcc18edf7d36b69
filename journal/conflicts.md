# Making sure that two halves of a conflict meet

**Problem.** Both spends of a conflict must show as burnt soon after the network heals, with their clients gone. But
only a key whose parents pass may get a lasting record, or junk would fill the disk. So between its arrival and its
vote, a spend lives only in memory, and every path that forgets it is a way to lose a burn.

The first design had one rule: a member that cannot reach a spend's parents remembers it, and tries again each second.
Runs on real processes then found four more paths, and a cost.

| Found by | What happened | Now |
|---|---|---|
| The `storm` workload | Both halves reached members of an unsealed cell. They were held for 2 s like any request, and dropped. The key read absent for ever. | A write goes past the seal, and waits as a flight. |
| Reading the code after that | A cut-off member remembered a half, was evicted, and dropped it on learning so. | It passes the spend to the new group. |
| The second checker, in 2 of 190 conflicts | A node became a member just as it was cut off. It did not know, and would turn the half away. (In that run the lab's cheat had not reached even that node, as we learnt later. The path is real all the same.) | A non-member keeps a write whose sender names a group, and passes it on until 3 members answer. |
| The second checker again, in 3 of 191 | The only node to hear a half was cut off and retiring. On healing it was released, and exited before it passed the half on. | A leaver stays for up to 20 s while it has spends in flight. |
| A 200-node run on a starved machine | 2,600 remembered spends sent a stalled cell 23,000 parent checks a second. | The pause grows with the number remembered, and one success hurries the rest. |

**Wrong guess.** The second fix sent the spend four times and gave up, on the idea that a node which learns of its
eviction has its network back. The third case shows a non-member that is still cut off.

**Not built: a record for every signed spend.** It would close all of these at once, but signatures are free, so it would
let anyone fill the disks.

## Surviving a restart

After those fixes a half was still lost if every node that heard it restarted first. The simulator could not see that. It
asked for a burn only when both halves had records, and all its contested keys were genesis coins, which have no parents
to be out of reach. Both were changed, and the mutant `forget-on-restart` keeps them so.

The answer is a small table of fixed size. The question was when a spend goes into it. Only the last option was built.

| When | Judgement |
|---|---|
| On arrival | Loses nothing, but every payment would pay a write and a delete, and junk an fsync. |
| When the parents are found out of reach | Misses unsealed members and non-members, which get no such verdict. |
| After 1 s | A settle whose parent is missing waits 3 s for its refusal. Such junk could fill the table of a healthy network. |
| **After 3 s, whatever it waits for** | Every parent check has ended by then. One rule covers all three cases, and replaces the old "postponed" flag. |

On 30 real processes at 40 payments a second, we cut 3 off, sent double spends to both sides, killed and restarted every
node, and healed. Before, 14 of 18 keys had not burnt after 60 s. After, all had within 1.9 s.

A crash in those 3 s still loses the half. No member has answered by then, so to its sender that is a lost message.

Writing the tests showed one more path. A node that comes back may learn that the half's parent has burnt before it has
copied the other half. It then dropped its half as refused, although the key had a record elsewhere. A kept half now
outlasts a refusal by 60 s.

## Burning soon

Burns had taken 15-36 s after outages longer than the eviction grace, on a starved disk. We guessed at the pause between
parent checks, and at returning nodes taking turns. It was neither. On a virtual network of 30 nodes, with 12 killed for
60 s, the last burn came after 6.1 s in all of 20 seeds. That is when a quiet log is next read: votes carry a payment to
the other members, but nothing carried a burn.

| Last burn after healing | Polling only | With `Changed` |
|---|---|---|
| Virtual, 12 of 30 killed; 20 and 30 seeds | 6.1 s | 1.1-2.8 s |
| Virtual, 9 of 30 cut off; 20 and 30 seeds | 1.6-5.3 s | 1.1-2.8 s |
| Real processes, `long-outage`, one run each | 8.9 s | 3.5 s |
| Real processes, `long-split`, one run each | 7.7 s | 6.1 s |

The real runs shared a busy machine, and the later two a much busier one. Polling faster would cost every idle node for
ever. Sending the proof itself would cost each member 12 signature checks, and a member without the record must refuse it.
So a node only says that its log has changed.

One simulated seed took 11 s. So many nodes had been evicted that no group was left, and each waited 8 s for a base that
nobody could have. They now return at once.

In another seed a liar had shown one half only to a standby, which burnt the key, stood down and dropped the cell 60 ms
later. Having every standby hand its cells back would close this fully, at the price of a release for each pause of a
neighbour. It keeps its copy for 20 s more instead. At first every dropped cell lingered, which hid early drops from the
simulator: two mutants survived. A standby that is cut off for all that time still loses the half, which
no member and no reader ever saw. Seed 194696 at `5bc030d` showed that lingering is not enough: the members had been down while the
standby copied, so they never knew to read its log. It now also sends each burn to the group as it drops it.

The five seeds that had failed `slow_burn` were not about conflicts. In each, honest nodes disagreed for good about a
[roster fact](facts.md), so a cell never sealed.

## Marks that too few hold

Six seeds in 100,000 failed because a saved mark did not reach every member. We read them, and two more from a later search.
All were of burnt keys, which get no more votes.

| Seeds | What happened |
|---|---|
| 7 | `f+1` members had marked the spend. One then lost its disk or vanished, before the mark had spread. |
| 1 | The `f+1` were never in one group: one had got its mark as a standby, and entered as the other left. |

No rule can spread such a mark, since the words that are left look exactly like those of `f` liars. Keeping each
certificate would, at 5 signatures to verify and store for every spend, and only for as long as its group is known.
Nothing should rest on such a mark: a commit and a parent check both need a majority, of which `f+1` remain. So the check
was wrong, and now counts words as nodes must. In exchange it also covers marks that nobody had asked about.

**Wrong guess: that nothing did rest on one.** A `long-outage` run with another seed failed its repair check. A settle had
its certificate just as 12 nodes were killed, and its payer burnt the parent 30 ms later. Two honest members had marked it,
and apparently a liar, which is enough for a valid reading. A wallet took such a reading as final, although no child of that
settle could ever pass. It now asks for a majority of marks. The certificate had been dropped when the write timed out,
and was the only thing that could still spread the mark. The client now goes on sending it.

The same lone marks made leavers idle. Members asked about a doubt 12 times, for 150 s, before they would release the
node that had raised it. They now ask everyone who was in a group with it, and stop waiting when too few are left to
second it. A shorter timer would have been simpler, but a silent member may hold the second word of a mark that a final
payment rests on. For the same reason, a burnt key's word is no longer deleted while a second may come: the audit needs
the mark of a burnt ancestor.

## After the votes went

A search of 100,000 seeds failed five with `slow_burn` and one with `unrepaired`. We guessed that the votes had been carrying
conflicts between members. No trace showed that.

| Seeds | What happened | Wrong | Now |
|---|---|---|---|
| 1033244, 1047712, 1060296, 1094556 | Only nodes on empty stand-in disks had kept one half. The healing put their real disks back, and the oracle held those to it. | The oracle | A stand-in disk binds nobody. What the real disk kept before still counts. |
| 1046959 | A newcomer held one spend of a burnt key unmarked, so its errands asked only for that spend's mark. Meanwhile the rival was marked and displaced it. Each errand then had no record to mark, and dropped its entry. The one doubt on disk named a node that had dropped the cell. | The node | Such an entry goes back to its page, and is fetched. |
| 1007154 | A liar showed one half only to a node that was copying ahead. That node stood down before it copied the other half, so it burnt nothing. No member fetched the half from it, and it passes on only burns as it drops a cell. | The node | Strays, below |

## Strays

That was the standby's lost half for the third time. Lingering and sending burns had each closed one schedule, because both were tied to the
drop of the cell. The kind of fault is wider: *a record that was stored by a node which will never hand it over.* That is also a member that is
evicted before it seals, and a node that stands aside and so never drops anything.

| Option | Verdict |
|---|---|
| Send the half as a write | A copied record may lack its witness. |
| Ask the group to describe each unmarked spend before the drop, and burn those that differ | Rejected on paper. It loses the half if the other has yet to reach the group, and does nothing for a node that keeps its copy. |
| Hand the cell back, as a member would | Rejected on paper. Seven members compare a whole cell after each pause of a neighbour, to find what is nearly always nothing. |
| **Note each unmarked spend or burn that is stored while unsealed, and offer it until `f+1` sealed members have it** | Chosen. |

A marked spend needs none of this: its mark took `f+1` words, so an honest member has it and will hand it over. That leaves very few records. The note
holds the whole record, so the sweeper need not wait for it, and it lost its own rule about burns. A sealed member never writes a note, so an ordinary payment costs one
more comparison. The node's tick is the only timer.

Members take these records without a parent check, as they do from a neighbour's log. We first took that for a new way to fill disks. It is not: any seat
could already have its log read, by saying that it is handing over.

The oracle became stricter with it. A half used to count only if some node still held it at the healing, or had kept it as a write. Now every record that an honest node has
synced binds the network while that disk lasts. The list of cases in which a double spend does not burn lost its line about standbys. Random seeds met this once in 200,000,
so the script `stray-half` plays it, with a liar that claims to have taken the stray.
