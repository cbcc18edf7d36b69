# Beside one faulty node, a junk note left a shop incomplete for good

**Found by** an independent tester (a model) of clients' records.

**How it showed.** A stranger sent its spend to two members, burnt that spend's parent, and posted the note. With one member silent the spend had 2 marks and 4 denials. The shop's invoices were `unknown`, its balance was never `complete`, and a restore exited 1.

**Cause.** An undecided parent counted as no answer, which never ages. Nobody asked whether the payment was final, although the paid key's group denies that plainly.

**Fix.** After a whole reading has left a parent undecided, the attempt asks the paid key. If the settle is not final, the note waits, in the archive, and counts as answered. The claim remembers that, and later attempts give its parents half a second, so that looks end in time.
A parent that does not answer at all still leaves the note unknown. [Invoices with other memos](waiting-notes-make-invoices-unknown.md) wait for none of this.

**Test.** `an_undecided_parent_alone_leaves_a_wallet_complete`, in `crates/wallet/tests/wallet/troubling_notes.rs`.

**Cost.** Each new such note leaves the balance incomplete for up to three time-outs, or for one `sync`. While it is undecided, it stays in the store and adds half a second to a look.
A spend that is saved, and reads as undecided for a whole time-out, counts in `waiting_notes`, and the balance is complete without it. That payment is not final, and is credited once its parent can be read.
