# A simulated retirement did not end (open)

**Found by** the simulator, in 1 of 10,000 fresh seeds at `7279629`: `thistle-lab sim --seeds 9405386..9405387`.

**How it shows.** The check `stuck` fails. After 600 s a node is still `Retiring`, among 8 members, with no cell unsealed or unreleased.

**Cause.** Not traced. It has not been seen on real processes.

**Fix and test.** None yet.
