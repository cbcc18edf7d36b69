# When a node binds itself to a view

**Problem.** A binding report makes its sender owe the view. If that view then loses 3 disks unheard, the sender's voice is lost for good. Up to 0.5.0 nodes bound themselves early, to keep the pause
short, and the scripts of two testers (models) froze cells so: by [a restart](bugs/cell-frozen-after-one-restart.md), and by [a later loss](bugs/cell-frozen-after-stand-in-is-lost.md).

**Decision.** One [rule](../docs/handover.md#a-long-stall) for every node and view: the group is present, and an honest member could seal. Binding later is the same as being slow, so the
argument for safety is unchanged, and so are all messages and rows. Nodes of 0.5.0 already understand reports that do not bind.

| Option | Outcome |
|---|---|
| One more write before the first report | On paper it cures only the restart. |
| Only nodes that hold the cell wait | A member that slept through the last seal holds nothing, and yet its voice is needed. Two tests show it. |
| An ask shows that a member is present | An empty disk asks too. Only a report shows a disk. |
| Always wait for 3 members to say that they could seal | A whole round trip more. A member's own judgement is an honest member's, which is all that 3 words prove, and costs half of one. |
| Only the asker checks that the group is present | Simpler, but members of 0.5.0 do not check, and would bind their upgraded neighbours. |
| Treat the binding report as a new one | Its cursor had often moved, which sent the asker back to copying. It now makes the first report binding too. |
| A report counts for as long as its view lasts | A member that left and one that came an hour later made five. Reports now count towards binding for 5 s. |

**What is left.** Nodes can bind themselves, a fault can then stop the hearing, and that view can lose 3 disks before it is heard. No rule avoids this. Take a run without the fault, and the first moment at which 5 members
may acknowledge. Let three of them, with two liars, save a spend, while all that they have sent since they sealed is lost, and then their disks. The rest cannot tell that from a hearing that was cut short, so they must stay shut in both.
[The proof for a liar](bugs/liar-keeps-a-cell-shut.md) has the same step. It forces a window of one hearing.

Up to 0.7.0 the window was 5 s, since any reports of that time added up. A stand-in that had just been lost and a fifth disk that had just returned then made five, and 9 of 600 aimed runs froze.
Now a report stands for the time from its disk's first report to 250 ms after its last, and a member could seal only on reports that share a moment. A further report never spoils a moment, so a liar cannot delay that.
In the designer's trial (a model's) the window fell to 0.3 s. A seal took no longer at up to 10% loss, and 6.7 s in place of 3.8 at 30% with two members down. One clock for all, restarted at each arrival, took 8.6 s there.
The test is `every_cell_reopens_although_its_fifth_disk_may_return_just_as_a_stand_in_is_lost`.

A node that follows a zone for the first time still owes the view that it finds. No test has needed such a voice.

**Cost.** Half a round trip in each handover, or a whole one if a former member is needed, one more report to each asker, and one more synced write at each member, or several if its cells bind in different turns.
A stalled cell now needs its 5 members at one time. Before, reports from different times added up while the view lasted.

**Tests that changed.** The toy join takes 4 trips and not 3. In the script `unsealed-reporters` the old members were deaf to all reports, and so would never bind. They now hear that the new group is present, and still neither seal nor are released.
The mutant `loose-claims-count` is still caught there.
Four of the five tests that bound a payment by 10 round trips keep that bound. In the fifth a payment meets two handovers, and took 11.2. Its bound is now 12.
