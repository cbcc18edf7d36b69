# A view key could delete payments

**Found by** a reading of the manual, and shown by an independent tester (a model) of the stated limits.

**How it showed.** A program with only the view key cleared an inbox. The owner's sync was complete, and lacked the payment.

**Cause.** One key, derived from the scan key, both listed and cleared.

**Fix.** Payers post to an address whose second half names a clearing key, which is derived from the spend key. It is in the same cell as the old, plain, inbox, and one request lists or clears both. So addresses stay as they are, and old notes are found.

**Not taken.** A clearing key inside each note: a stranger would then post junk that nobody can clear, and the largest notes have no room. Showing nodes that the inbox key commits to the spend key: that gives them the address.

**Tests.** `a_view_key_clears_no_payment` in `crates/wallet/tests/wallet/ending_notes.rs`, and `only_its_keeper_clears_an_inbox_and_a_listing_shows_the_plain_one_too` in `crates/node/tests/node/inboxes.rs`.

**Cost.** A curve multiplication for each note, 16 bytes in a pass, and a second signature in a clearance. A new archive record for notes that wait to be posted. Notes that earlier releases left are still in the plain inbox until the owner's next sync.
