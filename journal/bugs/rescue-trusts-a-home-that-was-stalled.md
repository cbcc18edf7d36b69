# A rescue trusts a last home that is behind (open)

**Found by** a developer (a model), while [keeping the third home current](../the-third-home.md).

**How it shows.** One home is listed as stalled, and a phone takes in a payment and clears its note. That home reopens, and no copy syncs or pays before the other two stall. The laptop's rescue then exits 0 without that payment.
A phone of 0.7.0 or earlier needs only to find the home out of reach. Two smaller cases need only that with any release: a coin that the phone has spent is called `frozen` if its cell is stalled,
and income is missed at an address that the last home lacks if that inbox is stalled too.

**Cause.** The laptop, the last home and all that can be read are just as they would be if the phone had never run.

| Way out | Why not |
|---|---|
| Keep notes while a home is listed | A home may be stalled for good, and the inbox would fill until no payment arrives |
| Never exit 0 without a quorum | No rescue would ever end, though most wallets have one copy |
| Leave a marker in the inbox while a home is behind | Not built. It would close the first case between new copies. Copies of 0.7.0 clear it as junk, and each sync would meet it |

The manual says to run the rescue in every copy's folder, which finds the payment.

**Test.** `a_last_home_that_has_been_stalled_itself_is_not_trusted`, in `crates/wallet/tests/wallet/rescues/reports.rs`, is expected to fail.
