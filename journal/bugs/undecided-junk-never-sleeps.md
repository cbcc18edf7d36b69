# A contested note never leaves the store (open)

**Found by** a tester (a model), as a lead, and shown on the virtual network.

**How it shows.** Junk is cleared at its first answer. Two kinds of note stay instead:

- one whose spend is neither saved nor denied, which takes a member that is silent or [lost](evicted-marker-counts-as-a-denier.md);
- one with a key of an earlier release, which was unpaid when its wallet was upgraded or restored.

Each costs its row, and a question or two in each look. Above about 1,250, a served balance and list of invoices are [seldom complete](waiting-notes-make-invoices-unknown.md). No answer is wrong.
Before 0.5.0 notes that were 30 days old shared one read for each parent, so a wallet that inherits thousands of them with few parents is worse off.

**Cause.** Either kind may be an honest payment. Two liars and two silent members make a saved spend look like the first. The second is paid when its payer comes back, and a payer that has lost its plan posts no new note.

**Why it is open.** The payer's settle was expected to end this, and ended only the junk that a majority denies. Dropping the rest after 30 days would let a wrong clock and one bad moment hide a payment from every later balance.
Sharing one answer among a look's notes of one transaction was not built: each note can have a transaction of its own.

**Tests.** `a_note_with_an_undecided_parent_leaves_the_store_after_30_days` and `thousands_of_inherited_notes_leave_a_served_balance_complete` are expected to fail.
