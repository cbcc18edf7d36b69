# A cheat's undecided note keeps a wallet incomplete (open)

**Found by** the simulator (seeds 60002420 and 60003002), as the cost of [a fix](complete-balance-lacks-a-contested-final-payment.md). Release 0.5.0 answered `complete` here, at times wrongly.

**How it shows.** A stranger has one or two members mark a settle that pays the wallet, burns its key, and posts the note. Its markers and the group's unheard members are three: silent liars, or one member that is later [lost for good](evicted-marker-counts-as-a-denier.md).
While that lasts, the balance is not `complete`, `sync` exits 1 with one of `unknown_notes`, and an invoice with the note's memo is unknown.
The amounts are right. Payments come and go, and other invoices are answered, also at a restored copy.
`send all` says that it may not be all. `verify` prints its verdicts and exits 1, as beside a stalled record, since the note may be a coin that it has not checked.

**Why no wallet can fix it.** Take two marks, three denials and two silent members. In one world the silent ones lie, and the note is junk. In the other they are honest markers that are cut off, and one denier is a liar who signed: the payment is final.
Every reply is the same for as long as the partition lasts, which has no bound. So a wallet that is ever complete in the first world lacks a final payment in the second. With a lost member, the second world has it as a marker, and two liars.
Both [shortcuts](complete-balance-lacks-a-contested-final-payment.md) were built, and are deleted. We chose to say unknown.

An owner could dismiss such a note by hand. That would be a new command, and was not built.

**The simulator** lets a copy be incomplete only if its sync leaves nothing open but unknown notes, and no more than are undecidable. Such a note was posted, and its payer's key is burnt. Its settle has honest marks that need not spread, of which a copy or a word is left,
and which are `f+1` with their group's liars, lost disks and members that went without retiring. Amounts must be exact.
0.7.0 also excused a liar's bare word beside lost disks, and counted a removed copy as a lost disk. Those two excuses are taken back, since the nodes had not changed: a seed that shows either now fails.

**Seed 61002066 failed at 71622af5,** and plays another storm now. Of 2,524 small storms, it was the only one. It is this bug with no honest mark. With `f = 1`, only a liar claims the settle. One member is down or cut off for 9 s, so the ruling waits. Another loses its disk 0.4 s after that, and the liar later falls silent.
Those two were in one group, so all others abstain. They must: had the two been honest markers, and a denier the liar, the settle would be saved.

**Seed 5038 failed after the fixes of 0.6.0's bugs,** with `f = 1` and no liar. A reviewer (a model) traced it to this bug, with a copied node as the lost disk. One member alone marked a settle whose key was then burnt,
and a copy of another took a new incarnation in that group. The simulator removed the copy and restarted the original, which cannot say what the copy had marked, so the others abstain to the end.
The amounts are exact, and the code that rules on marks is that of 0.6.0, where this seed plays another storm. By reading, the check failed because it did not count a removed copy's disk as lost.
**The seed still fails.** The oracle knows only the groups in which the mark had been shown before the copy went. The copy's incarnation entered the group later than that showing, and the next came after its removal.

**Seed 7009576 fails too,** with `--aged`, `f = 1` and no liar. An eviction and a retirement brought a node into the lone marker's group, and that node lost its disk 0.1 s later. Nobody read the marker in that group.

**Seed 73003490 fails at c197668d,** with `f = 2` and no liar. One member speaks for the settle, and six abstain. One other member of its group lost its disk. An eviction then brought in a node that had lost its own, until that was evicted 0.3 s later.
Those are three. The trace shows the two evictions in that order, and not the marker's own view of that group.

`bd845a0f` and `581fedc4` taught the oracle to excuse seeds 5038 and 7009576. They were taken back, since the seeds show this bug, and the nodes had not changed.

**Seed 48 failed at 6bf4529a.** It is the case of seed 61002066, with `f = 2`. No honest member showed a mark of the settle, and one liar gave its word for it. The group had ruled that out, and denied it.
Then two members lost their disks within a second, while the storm dropped the answers that the next ruling needed. The liar then fell silent, so the other members abstain to the end. A reviewer (a model) confirmed that from the trace; the rule is that of 0.6.0.

It passed for a while, and fails again since the work at the limits, with the same wallet, amounts and report, and not without the event `wipe`. Its trace was not read again. `.ci/run` expects exactly that failure.

**A fix that is unsafe.** Every member had seen the key burnt before that view began. So perhaps no mark could be made in it, and the earlier ruling could stand?
No: a burn stops only first-hand marks. `Grant::seconded` passes a mark on `f+1` words despite it, and must, since that is how a saved spend outlives its markers.
Let the one speaker be an honest lone marker, and two deniers the liars. The ruling is right. In the next view the liars give their words to just two members, which mark the settle. Those five acknowledge it, so it is saved.
The two lose their disks and the marker is cut off. The others have heard just what they heard in seed 48, and would deny a saved settle. It was not built.

**Tests.** `so_it_does_in_the_end_beside_two_liars_that_never_answer`, `so_do_two_lone_marks_beside_a_member_that_is_lost_for_good` and `so_do_the_words_of_liars_beside_a_lost_disk`, in `crates/wallet/tests/wallet/troubling_notes.rs`, are expected to fail.
The last is that seed's case. `so_do_the_words_of_liars` is the same without the lost disk, and passes.
