# A rescue exited 0 without another copy's income

**Found by** an independent tester (a model).

**How it showed.** A phone took in 7 tokens, and cleared the note. After a wide stall, the laptop's rescue exited 0 without them.

**Cause.** With all three homes stalled, a salvage heard nobody and succeeded. The same loss needed only a last home that the phone could not reach, or an address that only the other two knew.

**Fix.** A rescue that hears no home `lacks_records`. [A note stays in its inbox](../the-third-home.md) until every home has its payment. A rescue lists the inboxes of addresses that it does not know of.
[One case is left](rescue-trusts-a-home-that-was-stalled.md).

**Cost.** A rescue that would be whole first lists 2,000 inboxes.

**Tests.** `a_folder_that_hears_no_home_lacks_records` in `crates/wallet/tests/wallet/rescues/reports.rs`, and the two that begin with `income_` in `last_home.rs` beside it.
