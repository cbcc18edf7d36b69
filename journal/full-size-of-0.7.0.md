# The full size of 0.7.0

## The questions

1. Does one wallet take 1,800 payments a second from separate payers for minutes, and 3,600 in a burst, beside a payer at 300? [The last run at the full size](where-the-time-goes.md) failed on that shop, and [the rehearsal](rehearsal.md) gave it a tenth. One machine cannot carry the shop, its payers and the nodes. 600 nodes on 16 VMs can.
2. Does [the target](../docs/performance.md#the-full-size) hold on 40,000 nodes, in all its stages, with a finished audit?
