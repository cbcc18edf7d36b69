# Junk with 16 parents got past the ration

**Found by** an independent tester (a model) of spends.

**How it showed.** 2,000 junk spends a second, each waiting for 16 missing parents, made payments 15 times slower, and nodes 18 times larger.

**Cause.** A write cost the same whatever its parents, and the room for writes counted keys. So 4,096 writes could start 65,536 reads before any was blamed.

**Fix.** A write is charged, and blamed, once for each parent. The ration also begins when 4,096 parents are being read.

**Test.** `junk_with_sixteen_parents_starts_no_more_checks_than_the_room_for_writes_allows`.

**Cost.** Under overload, an honest spend with many parents uses more of its subnet's share.
