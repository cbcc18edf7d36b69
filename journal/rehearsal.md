# A rehearsal of the full size

## The questions

The full size can be afforded once. One machine cannot lose a machine or a provider, and its one disk hides every other wait. Sixteen machines of 250 nodes are the fewest on which losing one is not a far harder blow than the target's.

1. Do all four stages of the target run to their end, with a finished audit, and how long does each step take?
2. After a machine is lost, and after a provider is: what is the p99, how many cells stall, and for how long?
3. Do `health` and `audit --follow` answer in time on thousands of real nodes?
4. With the nodes on machines of their own, does one shop take 6,000 sales a second for 10 minutes? One machine cannot carry both.
