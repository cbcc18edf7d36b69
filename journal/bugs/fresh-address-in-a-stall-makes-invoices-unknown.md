# A fresh address beside a stall made all invoices unknown

**Found by** an independent tester (a model).

**How it showed.** A shop gave out an address whose inbox lay in a listed cell. From then on it was incomplete, although nobody could have paid there.

**Cause.** It took the next number, whatever the list said.

**Fix.** It skips such numbers. A number that the log has gone past with no record was given to nobody, so its inbox hides nothing.
A number beyond the first 1,000 would have needed no rule, but a rescue from the words would not look there.

**Open in part.** A seed from before 0.5.0 gave out addresses without the log, so it cannot tell a skipped one, and is still incomplete. So is a copy that runs 0.7.0.

**Test.** `a_fresh_address_avoids_a_listed_cell_and_leaves_every_copy_complete`. `so_it_does_for_an_old_seed` is expected to fail.

**Cost.** A skipped number counts among the 1,000.
