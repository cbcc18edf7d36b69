# One liar fills an inbox, and pays no toll

**Open, but now bounded. Found by** an independent tester (a model) of liars.

**How it shows.** A member lists 60,000 junk notes for one inbox. All 6 others hold them within 22 s, and the owner's next sync takes 46 s in place of 0.3 s. A client could do the same for 600 million hashes.

**Cause.** A note's nonce is not stored, so copying cannot check its toll. Slots and clearances share this.

**What is fixed.** They count as [lone items](../lone-items.md) once their toll at the copying node reaches 2^20. That is at about 370,000 notes in an inbox, or 8.5 GiB in a store.
So a liar can no longer fill a disk with them, or raise a note's toll beyond what a client pays.

**The attempt that failed.** With that threshold at the base price, the expected-to-fail test passes: an inbox stops at 4,096. But it gave every client a way to stall a cell.
The client posts 4,096 different notes to each of 3 members at once, at the base price. Each inbox is then full, so the notes stay lone, and after a few inboxes those members are crowded.
With 147,456 notes, the next seal took 8.8 s in place of 5 ms, and that grows with their number. It needs no seat and no money, so it is worse than the bug.

**Why a stored nonce would not do.** The price depends on the inbox's size at the member that took the note. Checked against the base price, a nonce costs the liar only 8 million hashes for this flood.
Checked against any price that rises, some notes that honest members took fail it, and stay lone as above. Dropping those could lose a posted note.

**What might.** The low threshold would be safe if no client could [crowd a member](a-seal-that-needs-a-crowded-member-takes-junk.md).

**Tests,** in `crates/node/tests/node/junk.rs`. `a_member_cannot_plant_any_number_of_unpaid_notes` is expected to fail. `unpaid_notes_fill_no_store_and_make_no_toll_unpayable` shows the bound.
