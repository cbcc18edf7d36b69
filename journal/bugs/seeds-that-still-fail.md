# Two seeds that fail for causes not yet found (open)

**Found by** the simulator. Neither fails a safety check, and neither has a test but its seed, which replays only until the code changes.

**Seed 9194734, `stuck`.** Nobody lies. Of 7 members on 4 machines, four get new addresses, and one of those loses its disk. Ten minutes after the healing the other three still
wait for neighbours to confirm their disks, and cells are stalled. Those that kept their addresses answer pings and endorse the moves, but the moves are not certified.
The likely cause is that the movers are each other's jurors, and do not reach each other.

**Seed 8008124, `balance`.** With `f = 3` and liars that deny, a wallet ends with the right amount, and fails the check all the same. Three members had retired, and one had lost its disk.
It may be a [missed farewell](missed-farewell-leaves-a-spend-undecided.md).
