# A backup that ran for a moment hid a saved spend

**Fixed. Found by** an independent tester (a model) of copying. Release 0.5.0 has it too.

**How it showed.** On 8 real nodes with two liars, a node was started from a backup, which was noticed and waited. The real store was put back, as the manual says.
Its group sealed on its report without a spend that it held, and the key paid twice. With three backups and no liar, two members never got a final payment.

**Cause.** The waiting copy gave no votes or reports, but still served its log, under the real store's name. It added what it copied, so the two logs forked.
Neighbours moved their cursors along the fork, and then took the real log's entries below them for read.

**Fix.** A waiting copy answers no neighbour's question: not for its log, ranges, items or rulings. It still copies.

**Test.** `a_backup_that_has_run_moves_no_cursor_in_the_log_of_the_real_store`, in `crates/node/tests/node/copying.rs`.

**Cost.** What only a waiting copy holds spreads once that is accepted. A copy that 0.5.0 runs still misleads its neighbours, and a cursor that was moved so stays there.
