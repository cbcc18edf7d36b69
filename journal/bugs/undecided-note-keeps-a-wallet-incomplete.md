# A cheat's undecided note keeps a wallet incomplete (open)

**Found by** the simulator (seeds 60002420 and 60003002), as the cost of [a fix](complete-balance-lacks-a-contested-final-payment.md). Release 0.5.0 answered `complete` here, at times wrongly.

**How it shows.** A stranger has one or two members mark a settle that pays the wallet, burns its key, and posts the note. Its markers and the group's unheard members are three: silent liars, or one member that is later [lost for good](evicted-marker-counts-as-a-denier.md).
While that lasts, the balance is not `complete`, `sync` exits 1 with one of `unknown_notes`, and an invoice with the note's memo is unknown.
The amounts are right. Payments come and go, and other invoices are answered, also at a restored copy.

**Why no wallet can fix it.** Take two marks, three denials and two silent members. In one world the silent ones lie, and the note is junk. In the other they are honest markers that are cut off, and one denier is a liar who signed: the payment is final.
Every reply is the same for as long as the partition lasts, which has no bound. So a wallet that is ever complete in the first world lacks a final payment in the second. With a lost member, the second world has it as a marker, and two liars.
Both [shortcuts](complete-balance-lacks-a-contested-final-payment.md) were built, and are deleted. We chose to say unknown.

An owner could dismiss such a note by hand. That would be a new command, and was not built.

**The simulator** lets an owner be incomplete only if a cheat's settle to it has marks that need not spread, and that are `f+1` with its group's liars, lost disks and members that are gone. It takes that from what it overheard, and still requires exact amounts.

**Tests.** `so_it_does_in_the_end_beside_two_liars_that_never_answer` and `so_do_two_lone_marks_beside_a_member_that_is_lost_for_good`, in `crates/wallet/tests/wallet/troubling_notes.rs`, are expected to fail.
