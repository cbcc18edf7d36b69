# A rescue omits the ids that another has taken back

**Found by** [an independent tester (a model)](../testing-the-rescue-of-plans.md).

**How it showed.** A folder knows a plan to be decided, and none of it is sent. A rescue from the words takes the plan back and sweeps its coins.
The folder's own rescue then reports that all is moved and nothing is left, with no id in `dropped_orders` or `unknown_orders`. The plan's payees are never paid.
The rescue from the words names the ids, unless it is killed before its report.

**Cause.** The report lists waiting orders, and the transactions that this store has taken back. A decided one is never taken back, and stays open when a sweep has its coins. By reading, the same holds for a plain intent.

**Fix.** The report also lists the ids of an open transaction that has a coin which has signed another, and those of its descendants.

**Test.** `a_folder_names_the_ids_that_the_words_have_taken_back`, in `crates/wallet/tests/wallet/desks/rescues.rs`.
