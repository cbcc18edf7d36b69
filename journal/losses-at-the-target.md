# A lost machine and a lost provider

**Problem.** The target allows a lost machine 1.25 times the calm p99, and a lost provider a p99 of 10 s with under 0.1% of the cells stalled. Beside liars, the second had taken 129 s.
[The script](../experiments/losses/measure.py) plays the target's payments at 80 ms through each loss. Each row is one run.

| Run | Stage | p99, ms | Within the premise | Cells stalled |
|---|---|---|---|---|
| 640 nodes on 80 machines, 100 a second, 1% liars at random, on 14 quiet cores with disks in memory | Calm | 346 | 346 | 0 |
| | 45 s after the loss of 16 machines | 3,870 | 642 | 1 read of 675 |
| | The next 60 s, with evictions | 409 | 345 | 4 of 899 |
| 60 nodes on 20 machines, 60 a second, no liars, on a crowded machine | Calm | 395 | | |
| | 42 s after the loss of one | 426 | | |
| | The next 25 s, with evictions | 1,125 | | |

The last figure fell in seconds when the lab's own threads were 100 ms late, so it says little. The same loss at 600 a second ran on quiet cores, but a fault in the script lost its figures.
The first run reported one repair as unfinished at 200 s, which was its patience and not the promise's.

## The stalled share is set by the liars

At the loss, 1.8% of the addresses had a group with two lost members and a liar, as [the model](providers.md#the-model) says. A saved spend has 3 honest holders.
If two are lost and the third is the member that is silent, the other four may deny it. So no rule can let those four go on, and only two things lower the share:

- **Fewer seated liars.** A liar is banned only once a double spend has passed through its group.
- **One member in a group for each provider.** On paper that still leaves 0.11% beside 1% liars, and puts about half of a provider with 20% aside. It was not built.

**So the goal of 0.1% is missed** while about 0.06% of the members or more lie by silence.

## Running nodes that were evicted

The lab now names them, with their jurors' grounds. A rehearsal on 4,000 nodes had 8, all for a quick silence, and **all on one of its 16 machines.** We did not find why that machine was slow.
A juror asked 3 other nodes there, and one answer within 2 s showed that the machine ran. In a fleet of over 256, all 3 must now answer within 0.75 s, or the loss takes the grace period.
Five jurors each draw their own 3, so a machine with half of its nodes slow hardly ever passes. A test shows that in virtual time. It has not run on the fleet that showed the fault.

A node that stops for 2.5 s beside quick siblings is still evicted. A longer wait would [freeze more cells](quick-eviction.md).

## Upkeep that was left

Of a payment's 164 messages in virtual time at light load, 45 are stamps, and upkeep adds 24. A node there writes 3 or 4 times a second, and each of its 11 or so keepers must know within 2 s.
They get a stamp every 1.75 s, so that is within an eighth of the floor. Neighbours exchange nothing else but pages, and those already share the stamps' datagrams. **165 with upkeep is out of reach** unless requests fall by 30%.
