# An acknowledged half leaves with a retiring node

**Found by** an independent tester (a model) of the rules for [lone items](../lone-items.md).

**How it showed.** A payer burnt 30 coins, with a wide third spend of each at one member alone. A spend that only this member then took reached no other. The member retired, and the spend's rival never burnt.

**Cause.** Marks beside a burn are never borne out, so they used up the member's allowance for marks for a day. Its next lone mark was put off, and then waived.

**Fix.** A lone spend that comes with its witness is taken as a write from its lister, which needs no allowance. And marks beside a burn count as relayed. It costs a parent check, as copying that spend did before.

**What that left.** A payer can still use the allowance up, with marks whose witnesses are gone. A half was then lost if its only holder also lost the witness, by a restart or 1,000 later writes, before any neighbour had read its log. That half was never saved.

**Second fix.** A member stores the witness if it has not marked the spend's settle 2 s later, at its next tick. It does so at once at a clean stop, or when the witness would leave memory. It deletes the row once the settle is marked, or the cell is dropped.
A payment's settle follows within a round trip, so it writes nothing more. A spend that is never settled keeps its row, beside a record that stays for ever anyway. So the table needs no fixed room that a flood could fill.

| Option that lost | Why |
|---|---|
| Waive no marked spend of a leaver | Built. `a_leaver_is_released_however_many_lone_items_it_has` fails. Any payer could hold a retiring node for days. |
| Keep every witness on disk for good | Built. It is a second row for every payment. |
| Store it unless 3 members list the mark within 2 s | This was the plan. Quiet logs are read every 6 s, so ordinary payments would have stored theirs. |
| Put it among the kept writes | Their room is fixed, and a flood takes it. |

**What that left.** The holder crashed within 2 to 5 s of its mark, before any neighbour had read its log, and the payer had used its allowance up. When the member answers, a lone write looks just like an ordinary one, so only a row for every payment closes that.
Without its witness, the mark is a signature and a claim, and so is a liar's junk.

**Third fix.** Every witness is stored in the sync of its mark, and deleted in that of its settle, or with its cell. The timer, the pass over the table and the write at a stop are gone.

**Cost.** For each input, at each member: one put of the whole spend, one lookup and one delete, beside the two records. There is no further sync. The store's format is the same.

**Tests,** in `crates/node/tests/node/junk.rs`: `a_spend_that_one_member_took_reaches_all_with_no_allowance_left` and the five after it. The last of them, `a_spend_whose_only_member_loses_power_as_it_answers_reaches_all_with_no_allowance_left`, fails without the third fix.
Tests that need a mark with no witness now delete that from the disk, where a restart used to lose it.
