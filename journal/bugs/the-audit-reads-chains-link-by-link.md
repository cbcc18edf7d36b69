# The following audit reads chains link by link

**Found by** a rehearsal on real machines, at 6,000 payments a second.

**How it showed.** A round took 52 s, about half of them with an idle link and thread. The next had more to hear than it could hold, and was incomplete nearly everywhere.

**Cause.** Members are heard seconds apart, so a round learns of children whose parents' groups it has already heard. It read each such parent, and then that one's, a round trip at a time.

**Fix.** Such a transaction waits for the next round, and only then is anything read.

**Tests.** `crates/audit/tests/audit/following.rs`. They were not seen failing. On real machines, the load's first 95,000 spends had taken 7,222 single reads, and its first 230,000 then took 133.

**Cost.** A spend with a missing parent is blamed one round later.
