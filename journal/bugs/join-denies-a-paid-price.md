# `node join` says that a paid price was not paid

**Found by** an independent tester (a model) of disk faults.

**How it showed.** Fill the wallet's disk, or fail an fsync, while `join` pays. It exits with "the ticket's price was not paid", though the price has left or the next `sync` pays it. One who starts afresh pays twice.

**Cause.** `crates/join/src/error.rs` worded every `SendError` as "not paid", also those that are no refusal.

**Fix.** Say "not paid" only of a refusal. Otherwise say that the outcome is unknown, and to join again in the same directory.

**Test.** `only_a_refused_price_is_called_unpaid` in that file checks the wording. The fix was not tried on a failing disk.

**Cost.** None. The wallet's own words follow, and still speak of an id, which `join` lacks.
