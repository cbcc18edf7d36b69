# advice-pays-cancelled-payout

**Found by** a developer (a model), from a tester's lead.

**How it showed.** A payout was cancelled, and its corrected file was refused with "Finish that one first". That pays the cancelled rows.

**Cause.** A cancelled payout can be run again, so it counts as unfinished. The refusals did not ask why it was.

**Fix.** A refused run asks whether the unfinished payouts' names were cancelled. If so it says that, and advises a takeover. Where it cannot know, it advises finishing only if the rows are still owed.

**Test.** `no_refusal_advises_finishing_a_cancelled_payout` in `crates/thistle/tests/commands/interrupted_payouts.rs`.

**Cost.** One round trip, for a refused run beside an unfinished payout.
