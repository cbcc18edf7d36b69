# A takeover that was made from the API's listing paid a request again

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** A dry run lists a row's address, and not its request. The request was then paid by itself, and a takeover that was built from the listing paid it again.

**Cause.** Only rows that were spelt as requests were checked. [The earlier fix](results-file-forgets-requests.md) had changed the command's results file alone.

**Fix.** In a takeover, a row is a request also if an unpaid batch of this copy had its terms as one. The API's `address` stays an address.

**Test.** `a_takeover_knows_a_request_that_it_gives_as_a_plain_row` in `crates/wallet/tests/wallet/requests.rs`.

**Cost.** Two hashes and two reads for each row of a takeover.

**What it cannot do.** The log does not say which rows were requests. To a copy that never ran the first file, a plain row is a plain row.
