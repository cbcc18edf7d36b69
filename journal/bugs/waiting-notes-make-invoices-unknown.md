# Notes with other memos made an invoice unknown

Fixed in 0.5.0: a payer posts only what is saved, so an unpaid note is cleared at its first answer. Notes of a later version must be kept, and no look counts them any more.
The tests are in `crates/wallet/tests/wallet/crowds.rs`. [Contested notes](undecided-junk-never-sleeps.md) still have this effect. The rest is the account of 0.4.0.

**Found by** a developer (a model), who stated it as a limit in [receiving](../receiving.md).

**How it showed.** With over about 1,250 waiting junk notes, a served shop's unpaid invoices were mostly `unknown`. One note that got no answer had the same effect.

**Cause.** A question about one invoice shared the look for all receipts. That tries every open claim, rests 2 ms for each, and needs an answer for each.

**Fix.** The wallet remembers each claim's memo. A question about one memo takes a look for news, which lists the inboxes and reads the archive, and then tries only the claims that may have that memo, ahead of the junk.
Each memo has its own rest, so junk with one invoice's memo holds up no other.

**Tests.** `thousands_of_waiting_notes_leave_other_memos_known` and `a_note_without_an_answer_leaves_other_memos_known`, in `crates/wallet/tests/wallet/troubling_notes.rs`.

**Cost.** A memo in memory for each waiting note. An invoice with a waiting note of its own takes the two steps one after the other.

**What is left.** The balance and the list of invoices speak of every memo, so their look must read each waiting note's parent. Above about 1,250 notes, a served wallet calls them `complete` only once in each rest, and not at all once a look takes over 2 s.
A note may have been paid and settled elsewhere since its last reading, so no earlier answer can stand in.

**An attempt that failed.** With the notes taken out of the rest, that test still failed: a look over 1,500 notes took 2.01 s on the virtual network, against a patience of 2 s. Anyone who polls the balance could then keep the wallet reading
without a pause. So it was undone. Each note may have a parent of its own, so a quicker look only moves the number that a stranger must post.
