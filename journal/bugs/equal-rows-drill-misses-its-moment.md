# equal-rows-drill-misses-its-moment

**Found** when the check `equal-rows` failed once on a busy machine: "too few of 120 payouts could be stopped halfway".

**Cause.** The drill needed a kill that leaves from 1,050 to 2,099 of 2,100 rows paid. A wallet with one coin pays 1,000 rows first. The others wait for the change, and are then decided
almost together. In a traced run, 1 of 33 aimed kills fell between them. The product was right.

**Fix.** That part of the drill has 1,600 rows, so the first 1,000 are over half. As before, the rows that are left could all pass for paid ones.
