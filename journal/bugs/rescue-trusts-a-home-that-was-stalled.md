# A rescue trusts a last home that is behind (open in part)

**Found by** a developer (a model), while [keeping the third home current](../the-third-home.md).

**How it shows.** One home is listed as stalled, and a phone takes in a payment and clears its note. That home reopens, and no copy syncs or pays before the other two stall. The laptop's rescue then exits 0 without that payment.
A phone of 0.7.0 or earlier needs only to find the home out of reach. Two smaller cases need only that with any release: a coin that the phone has spent is called `frozen` if its cell is stalled,
and income is missed at an address that the last home lacks if that inbox is stalled too.

**Cause.** The laptop, the last home and all that can be read are just as they would be if the phone had never run.

| Way out | Why not |
|---|---|
| Keep notes while a home is listed | A home may be stalled for good, and the inbox would fill until no payment arrives |
| Never exit 0 without a quorum | No rescue would ever end, though most wallets have one copy |
| Keep only some notes | A rescue cannot tell those from income that no copy has met |
| Write the log's length to a slot | Its cell may be stalled too, and a rescue would then prove nothing |
| **Leave a marker in the inbox while a home is behind** | Built. A whole rescue must list that inbox in any case |

**Fix,** in `crates/wallet/src/context/markers.rs`. Before a copy clears a note beside a listed home, it posts a note to itself that holds the log's length, and clears the marker before.
A rescue that has fewer entries than a marker reports `lacks_records`, and exits 1. The phone's folder has them, and exits 0. A marker goes as junk does, once every home has the log.

**Tests.** `a_last_home_that_has_been_stalled_itself_is_not_trusted` and the three after it, in `crates/wallet/tests/wallet/rescues/reports.rs`. The first was expected to fail.

**Cost.** While a home is listed, each clearing waits for one post, and each listing meets one more note. Otherwise none.

**What is left.** A copy of 0.7.0 leaves no marker, and clears one as junk. Nothing on the network then shows that it ran, so the manual still says to run the rescue in every copy's folder.
`a_stalled_home_is_not_trusted_although_its_marker_is_gone` is expected to fail. The two smaller cases above remain, and so does a last home that makes up the length with entries that lost.
