# A fault run saw reads answered just after their group was cut off (unexplained)

**Found by** the run `beyond` of `checks/run --long`, once, on a busy machine, under the rule `side`.

**How it showed.** Four reads of one client were reported. The three that were looked at began 0.7 to 9 ms after the time of a fault that made nodes deaf, and returned `burnt` within 30 ms.
The answer was true for the key that was traced, which had burnt 4 s before.

**Cause.** Unknown. Either the lab's fault took effect later than its record says, or a read used answers to requests that were sent before it began. The second would be a bug of the client.

**Fix and test.** None yet.
