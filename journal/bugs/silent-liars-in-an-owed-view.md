# Evictions can draw silent liars into a view that stays owed (a limit)

**Found by** reading the manual, which states it. A test shows it.

**How it shows.** A machine is lost, and its nodes are evicted. That draws `f+1` liars into one group, and they answer once and then say nothing. The machine returns, and the cell stays shut.

**Cause.** The honest members reported in that view, so they owe it a hearing, and only `2f` of its members answer.

**Why nothing can fix it.** Take a second run in which the `f+1` silent nodes are honest and only cut off, and `f` of the members that answer are liars. That group is within the premise, so it
must work once its members have reported, and the `f+1` save a spend with those liars. The honest nodes that are left hear the same in both runs. If they reopened the cell in the first, they would
in the second, and save a rival. Withholding their reports until the others have answered does not help, since liars can answer once and then fall silent.

**Checked** by a model that did not write the proof. In the second run the `f+1` and the `f` liars are a majority, so they need nothing of the honest members but the reports. Those must be given, or no group could take over from a lost machine.
The run has a group with `f+1` liars, so it is outside the premise too. Nothing is lost if one of them answers again.

**Test.** `a_cell_stays_shut_if_evictions_once_drew_in_silent_liars_until_one_of_them_answers` in `crates/handover` pins it.
