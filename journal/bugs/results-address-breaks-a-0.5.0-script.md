# `check-proof --to` refuses a request from a results file

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** A script for 0.5.0 passes each row's `address` to `check-proof --to`. For a row that was a request, that exits 2.

**Cause.** The cell [now keeps the request](results-file-forgets-requests.md), or a file that is cut from the results would pay it twice.

**Not changed,** since that bug was worse. The changelog has the step. A separate column would outlive a correction of the address beside it.
