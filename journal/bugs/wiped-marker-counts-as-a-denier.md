# A marker that had lost its disk counted as a denier

**Found by** the simulator: seeds 9011800 and 9027040, check `history`. It has been shown only on the virtual network.

**How it showed.** With `f = 1`, a liar and two honest members saved a spend. One of the two lost its disk before its mark had spread, and copied the spend back unmarked.
The group ruled the last word out, and the spend read as unsaved. That took `f` liars and a lost disk in one group.

**Cause.** A ruling took any answer without the mark, from any node with a member's key, for "I never gave it". Reading found two more answers that do not mean that.
A node that has been released has dropped its marks. One that still has the old view can yet give a mark there, and complete a certificate.

**Fix.** Rulings no longer ride on the questions that pass marks on. They have their own, `Recall`, and their rules are in `crates/node/src/marks/open_case.rs`.
An answer counts only in the asker's view, and from the disk that the member had. One from a node that has been outside the group counts only if nobody holds its word.

**Tests.** `nor_is_one_that_has_lost_its_disk`, in `crates/node/tests/node/inherited_marks.rs`. The scripts `wiped-denial`, `dropped-denial`, `unnamed-denial` and `early-denial`,
with the mutants `wiped-denies`, `dropper-denies`, `word-unasked` and `laggard-denies`. The two seeds play other storms now.

**Cost.** One more question and answer. A lost disk [counts as a lost member does](evicted-marker-counts-as-a-denier.md), so the oracle's `balance` now excuses that too,
if the mark came before the loss. In return it excuses nothing of which neither a mark nor a word is left.
Seed 48 showed [one more such case](oracle-forgives-before-a-ruling.md), and seed 58 [a loss just before the mark](oracle-misses-an-earlier-loss.md).
