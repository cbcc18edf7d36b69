# A restored journal lacked some cleared notes

**Found by** reading `journal --restore` against what a journal holds.

**How it showed.** It took only the `.signed` files of a backup, and wrote `notes/` anew from those. The notes of a plan that had been forgotten, or replaced by one with the same name, were left out with no word.

**What that could cost.** Nothing while the desk is honest, since the log has those payments. But `rescue --stolen-desk` believes no log, and the inboxes are cleared. It would have missed those coins, and once the backup was gone only their payers had the notes.

**Fix.** A folder's `notes/*.txt` are restored too, after all plans. A file that is not notes fails the command. `forgotten/` is still left behind, since nothing reads it.

**Test.** `cold::a_restored_journal_has_the_notes_that_its_plans_no_longer_hold`.
