# A takeover that was made from the API's listing paid a request again

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** A dry run lists a row's address, and not its request. The request was then paid by itself, and a takeover that was built from the listing paid it again.

**Cause.** Only rows that were spelt as requests were checked. [The earlier fix](results-file-forgets-requests.md) had changed the command's results file alone.

**Fix.** The log does not say which rows were requests. So in a takeover a plain row may be one, if another payout has its address and amount unpaid.
Such a row is refused, in words that say the doubt, if a single payment has paid what it would ask for. A later one stops its batch. The API's `address` stays an address.

**Tests.** `a_takeover_knows_a_request_that_it_gives_as_a_plain_row` and the two after it, in `crates/wallet/tests/wallet/requests.rs`.

**Cost.** A takeover reads the history at each check, and stores two rows for each of its own. A truly plain row needs `--again` if any single payment had its address and amount, unless a month that it follows has paid the same since.

**Tried first.** Only what this copy had seen as requests counted. A copy that had never run the first file paid again, as did one that was killed at its booking (the tester of payouts found that), and [an old request refused plain rows for ever](takeover-takes-a-plain-row-for-an-old-request.md).
Then every row of a run with `--ignore-unfinished` was in doubt. But scripts pass that option in every run.
