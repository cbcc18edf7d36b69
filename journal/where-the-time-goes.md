# Where the time goes

**The question for a cluster.** One machine shares its cores and its disk among all nodes and wallets, so its queue hides every other wait.
At the target's density, 250 nodes on 8 cores with a disk and a link of their own: which step of a payment is slow, what do the machines do meanwhile,
why do nodes leave, and why do they ask about members? Sixteen such machines are the fewest where losing one is not a far harder blow than the target's.
