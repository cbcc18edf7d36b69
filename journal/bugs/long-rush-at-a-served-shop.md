# A served shop does not last through a long rush

**Traced to the benchmark's one disk. The product was not changed, and there is no test.**

**Found by** the run for [the figures](../figures-of-0.7.0.md): `experiments/figures/measure.py target/release SEED served:3000:600` on `b0e47052`.

**How it showed.** The run had not ended after 720 s, and had printed 38,725 errors. The first was a payer's 504, "paid, and waiting for its recipient's inbox". No balance was checked.

**Cause.** All 40 nodes write to one disk, and a sale costs more writes as their stores grow. That disk takes about 600 MB a second. With the stores in memory, the same load
[ran for ten minutes](../a-long-rush.md) with level waits and exact balances. On one disk it still falls behind, after about 220 s.

We did not see that 504 again, but stopped the repeat on a disk at 320 s. The first build also had [a panic in its merging](merging-pace-panics.md), which may have been its cause.

**In the lab.** A run that fell behind could also use up its own open files, and counted that as violations. It now keeps its connections within the limit.
