# A served shop does not last through a long rush

**Open, and not traced.** It has no test yet.

**Found by** the run for [the figures](../figures-of-0.7.0.md): `experiments/figures/measure.py target/release SEED served:3000:600` on `b0e47052`.

**How it shows.** The run had not ended after 720 s, and had printed 38,725 errors. The first was a payer's 504, "paid, and waiting for its recipient's inbox". No balance was checked. Runs of up to a minute hold about 4,000 a second.

**Guesses.** The inbox may fill, if the shop clears notes more slowly than they come. That build also had [a panic in its merging](merging-pace-panics.md), which would stop the clearing altogether. The run was not repeated after that fix.
