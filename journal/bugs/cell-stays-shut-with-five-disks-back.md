# A cell stayed shut although five disks of its last group were back

**Found by** the simulator, as seed 7048606. An independent tester (a model) of the stated limits found its cause, and showed it on real nodes.

**How it showed.** A member slept through one seal, so it still owed a view that had since lost three disks. The cell needed its voice. Meanwhile three other nodes were evicted
and came back twice. The sleeper returned, and the cell stayed shut for good.

**Cause.** A later base excuses an earlier view by weight. That is unsound if the way between them led through a view narrower than the parts that are weighed. The asker guessed at that from its
roster: it counted the incarnations gained in one part since the base. Three seats that flap looked like a whole new group, and the count never fell.

**Fix.** The guess is gone. Each disk keeps the scopes of the views that it has had, and its reports and its farewell give the narrowest. Only a narrow view that really
existed spoils an excuse. [The argument](../../docs/handover.md#weighing-views) needs no more, because every view on the way is one that some reporter in the set has had. A liar can
claim a narrow view, so a set that fails is tried again without such reporters.

**Tests.** In `crates/handover/tests/handover/excuses.rs`, with real handovers between toy nodes:

- `a_cell_reopens_however_often_a_seat_near_it_has_come_and_gone` and `a_cell_reopens_however_many_seats_near_it_have_come_and_gone` fail without the fix.
- `a_base_does_not_excuse_a_lighter_view_that_followed_it_through_a_narrow_one` is the first schedule to show that some check is needed. With none, a node seals without a saved spend.
  The simulator's script `narrow-detour` plays it on whole nodes, and catches the mutant `narrow-views-ignored`.
- `a_liar_that_claims_to_have_had_a_narrow_view_spoils_no_excuse` fails without the second try.

Seed 7048606 passes when this fix alone is applied to release 0.3.0.

**Cost.** One byte in each claim of a report, and one row in the store. A store or farewell from before 0.4.0 knows only the scopes of the views that it still names.

**Rejected on paper.**

| Idea | Why not |
|---|---|
| Count seats in place of incarnations | The count still only grows, so a long stall becomes endless. The second test above shows it. |
| Look only at the views that are still owed | A reporter that has sealed again no longer lists the narrow view. |
| Number the seals | A liar can inflate the number, and a view that was never sealed has none. |
