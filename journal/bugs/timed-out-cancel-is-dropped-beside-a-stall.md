# A cancel was dropped while a stalled cell hid its payout's booking

**Found by** an independent tester (a model) of fixes, who was trying [the stored cancel of a name](timed-out-cancel-spares-payout.md).

**How it showed.** A payout was killed in one copy. Another copy cancelled it, and timed out on the stall that hid the booking. Its next `sync` ended the cancel without a word.
After the cell reopened, the first copy paid: 8 times in 39 with the command, and 6 in 23 with a server.

**Cause.** A reading that lacked a page ended the record like a whole one. Only a caller that still waited learnt the difference.

**Fix.** The record stays, with the places that it lacked. It sends nothing and holds up no `sync` until the copy has read one of them, and then it reads the register again.

**Test.** `a_cancel_stops_a_payout_whose_booking_was_hidden_once_its_cell_reopens`, in `crates/wallet/tests/wallet/unread_pages.rs`, for a command and for a server.

**Cost.** Each cancel beside an unread place keeps its record and its `unfinished-cancel-*` file until that cell reopens. If the payout is being run again at that moment, it is stopped once, and needs another run.
The copy that holds the waiting batch can still pay it before the cancelling copy next reads the archive. The cancel's answer says so.

**Leads,** from a reading by an independent tester (a model). If a second stalled cell holds the name's own id, a running server reads the register again only once that reopens, or at its next start.
Beside a cell that never reopens, the records of such cancels have no bound.
