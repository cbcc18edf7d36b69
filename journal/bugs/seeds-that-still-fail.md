# A seed that fails for a cause not yet found (open)

**Found by** the simulator. It fails no safety check, and has no test but its seed, which replays only until the code changes.

**Seed 8008124, `balance`.** With `f = 3` and liars that deny, a wallet ends with the right amount, and fails the check all the same. Three members had retired, and one had lost its disk.
It may be a [missed farewell](missed-farewell-leaves-a-spend-undecided.md).
