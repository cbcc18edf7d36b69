# A page could be missed without notice

**Found by** a reading of the journal and the manual.

**How it showed.** In three ways, a reading said that it had all, and lacked a page.

**Cause.** (1) A stalled place beyond an empty one counted as empty, though its flag was stalled too. (2) A server leased a place beyond closed ones, and a copy that could not read the lease wrote there. (3) A look did not return to a closed place that had reopened.

**Fix.** (1) While a flag does not answer, a stalled place among the next 8 is unread. (2) Only the very next place is leased, which a copy that cannot read the lease leaves empty. (3) Every reading and look asks after such places. Guards, which let a missed page raise a balance, [are gone](stuck-beside-a-hole.md).

**Test.** `crates/wallet/tests/wallet/missed_pages.rs` has one for each.

**Cost.** More wallets have stalled records beside a hole. A copy with a reopened place peeks at 8 more places in each reading, until a copy with the seed has filled it.
