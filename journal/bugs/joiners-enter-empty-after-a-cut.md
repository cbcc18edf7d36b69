# Joiners that had been cut off entered nearly empty

**Found by** an independent tester (a model) of the core.

**How it showed.** Six nodes joined a healthy fleet of 8 over narrow links, and lost their connection for 45 s. Within 10 s of its return most were
members, with under a sixth of the records. Their groups answered nobody until the copies ended, and payments waited for over 2 minutes.

**Cause.** A node took any 8 s without progress for a stalled cell that might be waiting for it, also when it heard nobody. It then asked
for an incarnation. That claim is on disk and may come through at any time, so it stood although the copy went on.

**Fix.** `has_copied_what_it_can` in `crates/node/src/duties.rs`. To enter unready, a node must also hear 3 members of one cell, and have copied each cell from
3 members or from all that answer. Three include an honest one, so liars that answer and never let a comparison end cannot keep it out of a group that has 3 others.
A node that stays out sends no petition, and an ignored petition was what sent it to the seeds if only its own group had gone. So `solitude.rs` now counts
only that group as company for a node that is no member.

**Not done.** Withdrawing the claim when the copy moves again: a jury may already have voted for it. Waiting for word of a stalled cell: a joiner
would still enter that cell empty, and a cell can lack a member without being listed.

**Tests.** `crates/node/tests/node/joiners.rs`. Three cases fail without the fix: a cut, a link that passes only small answers, and a joiner that hears
two members. So do two of its consequences: a cell that froze when 3 such joiners were lost, and a group that 2 silent members stopped. Two more show that it still enters when 3 members give no copy.
In `crates/membership`, `returning::a_node_outside_that_hears_only_other_groups_turns_to_the_seeds`.

**Cost.** Where fewer than 3 members of a cell give a copy, a liar that answers and gives none keeps the joiner out until a third is back.
