# One liar fills an inbox, and pays no toll

**Open, with no fix tried. Found by** an independent tester (a model) of liars.

**How it shows.** A member lists 60,000 junk notes for one inbox. All 6 others hold them within 22 s, and the owner's next sync takes 46 s in place of 0.3 s.

**Cause.** A note's nonce is not stored, so copying cannot check its toll.

**Design.** Store the nonce with each note and slot, and check it on copying, against a price that allows for lag. Take one without a nonce only when 3 members of one group list it, as a mark is taken.
It needs a new level and a new store format, since the item's encoding changes.

**Rejected.** Asking for 3 listers alone needs no level. But a posted note may have one honest holder left among those that a newcomer hears, and would be lost.

**Test.** `a_member_cannot_plant_any_number_of_unpaid_notes`, in `crates/node/tests/node/junk.rs`, is expected to fail.
