# Where the time goes

**The question for a cluster.** One machine shares its cores and its disk among all nodes and wallets, so its queue hides every other wait.
At the target's density, 250 nodes on 8 cores with a disk and a link of their own: which step of a payment is slow, what do the machines do meanwhile,
why do nodes leave, and why do they ask about members? Sixteen such machines are the fewest where losing one is not a far harder blow than the target's.

**The question for the full size.** At 4,000 nodes the ban and the cheaper far facts ended a collapse. Each change of the roster reaches every node, and there are ten times as many changes for ten times as many nodes.
Does the same build hold at 40,000, and which cost has grown? No smaller fleet has that square.
