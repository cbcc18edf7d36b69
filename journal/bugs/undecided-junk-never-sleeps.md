# A contested note never leaves the store

**Found by** a tester (a model), as a lead, and shown on the virtual network.

**How it shows.** Junk is cleared at its first answer. Two kinds of note stay instead:

- one whose spend is neither saved nor denied, which takes a member that is silent or [lost](evicted-marker-counts-as-a-denier.md);
- one with a key of an earlier release, which was unpaid when its wallet was upgraded or restored.

Each costs its row, and a question or two in each look. Above about 1,250, a served balance and list of invoices are [seldom complete](waiting-notes-make-invoices-unknown.md). No answer is wrong.
Before 0.5.0 notes that were 30 days old shared one read for each parent, so a wallet that inherits thousands of them with few parents is worse off.

**Cause.** Either kind may be an honest payment. Two liars and two silent members make a saved spend look like the first. The second is paid when its payer comes back, and a payer that has lost its plan posts no new note.

**Fix.** No date may end such a note, so their number is bounded instead: beyond 256 they [stay in their inboxes](../waiting-notes.md). Those that a wallet inherits are all logged, since no stranger can add to them afterwards.
The balance was incomplete because a look paused 2 ms for each note, and queued behind the wallet's own retries. The pause now ends after 0.5 s, a look has its own queue, and a balance waits up to 4 times as long while answers keep coming.

**Tests.** Those in `crates/wallet/tests/wallet/waiting_notes.rs`, and `thousands_of_inherited_notes_leave_a_served_balance_complete`.
Coins cost a look a question each too. `so_has_one_with_very_many_that_is_far_away`, in `moments.rs`, shows that, and is expected to fail.

**What was tried for the rest.** With no bound on a balance's wait while answers keep coming, that test passes. But any caller's look counts as answers, and a look beside ceaseless trade may never end, so a polled server would have no time limit at all. It was taken back.

**Cost.** Each note still costs every look a question or two, and a server that is polled no longer keeps that to 500 a second. So enough of them outlast the wait for a list of events, and later for a served balance. `sync` has no such limit, nor has an invoice with another memo.
