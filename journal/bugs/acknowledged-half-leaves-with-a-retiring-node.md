# An acknowledged half leaves with a retiring node

**Fixed as found, and open if the witness is lost. Found by** an independent tester (a model) of the rules for [lone items](../lone-items.md).

**How it showed.** A payer burnt 30 coins, with a wide third spend of each at one member alone. A spend that only this member then took reached no other. The member retired, and the spend's rival never burnt.

**Cause.** Marks beside a burn are never borne out, so they used up the member's allowance for marks for a day. Its next lone mark was put off, and then waived.

**Fix.** A lone spend that comes with its witness is taken as a write from its lister, which needs no allowance. And marks beside a burn count as relayed. It costs a parent check, as copying that spend did before.

**What it leaves.** A payer can still use the allowance up, with marks whose witnesses are gone. A half is then lost if its only holder also loses the witness, by a restart or 1,000 later writes, before any neighbour has read its log. That half was never saved.

Without its witness, such a mark is a signature and a claim, and so is a liar's junk. Two ways round that were built, and taken back.

| Attempt | Outcome |
|---|---|
| Waive no marked spend of a leaver | `a_leaver_is_released_however_many_lone_items_it_has` fails. Any payer could hold a retiring node for days. |
| Keep each witness on disk, and serve it from there | The open test passes. But it is a new table, and a second row for every payment. A flood pushes a witness out of any fixed room, so each must stay until its mark has spread, and nothing tracks that yet. This is the way to a fix. |

**Test.** `a_spend_that_one_member_took_reaches_all_with_no_allowance_left`, in `crates/node/tests/node/junk.rs`. `so_does_one_whose_witness_that_member_has_lost` is expected to fail.
