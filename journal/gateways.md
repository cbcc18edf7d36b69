# Gateways

## The problem

A wallet needed UDP. No browser has it, and many offices, hotels and sandboxes block it. A trial had shown a real wallet paying through a bare
WebSocket relay, with one relay, no guards and no load. [The manual](../docs/gateways.md) has the rules that came of it.

Only the options with figures were built. The others lost on reasoning.

## One way at a time

Racing UDP and a gateway would cost a blocked wallet no wait. But a node keeps one address for a key, and drops the datagram that comes from
another until that is proved, so the two ways would push each other out. Two keys would need two sets of inbox passes. And every wallet would show
itself to a gateway. So UDP gets a head start of 300 ms, which each command pays where datagrams vanish silently. Remembering the last way in
the wallet's folder would save that, for one more file that can be stale.

Going back needs a test of UDP that moves nothing. The message by which a node tests its own address is one, and anyone may send it, so the wire did not change.

## When a way has failed

| Sign | Why not |
|---|---|
| Nothing is heard | A gateway that passes 4 members of 7 would be kept for ever. |
| No quorum anywhere for 3 s | A server's other work hides a censored group, and an audit's listings are no quorums. |
| **`f+1` members of one group leave an open request unanswered, or `Busy`** | Chosen. It is just what denies a quorum, and `f` liars cannot cause it. |

A stalled cell gives the same sign. Every wallet near it would have gone to the gateways, so one on UDP first tests that, and stays if it works.

A spare connection, kept open, would halve the wallets that the gateways hold, to save three round trips at a failure. The spare is only the next in the list.

## A flood, at the nodes

One connection offers every node spends with unwritten parents, 32 at a time. An honest wallet makes 20 payments, 137 ms apart, through the same gateway:
`an_honest_wallet_pays_while_junk_through_its_only_gateway_keeps_the_nodes_rationing`, with a timer and that pause added. Seven nodes, a debug build, and a busy machine.

| Nodes | Payments that took over 400 ms | The rest |
|---|---|---|
| Ration the subnet as a whole | All 7 that ended in three runs of 70 s. They took 15 to 42 s | None |
| Let a port take only as much as it leaves, of all the period's writes | 6 of 20, and 1.2 s at worst | 11 ms |
| **The same, of the writes made under the ration** | 0, 0 and 1 of 20 | 11 to 29 ms |

Serving the least served port first is not enough by itself. The flood takes the ration as each period begins, when nobody else is in the queue, so room must be left.

The second row was a wrong guess. A junk port that is held to half the ration earns too little blame to stay rationed. It then bursts, the ration returns in
mid-period, and the burst has used it up for everyone.

What is left: a new port is blameless until its first junk has failed. A gateway gives a subnet 8 of those a second, so junk from many subnets can still use up
a gateway's ration. Its honest wallets then meet `Busy`, and change gateway.

## A flood, at the gateway

One thread with `mio` and `tungstenite`, and no task for each connection, since an executor cannot be told to serve subnets in turn.

- A flood is not read and dropped, which would cost the node's machine as much as the flooder likes. It is left in its TCP connection.
- A WebSocket library reads until it has a whole message, and empty fragments never make one. So bytes are metered beneath it, at both ends.
- A request of 100 bytes can draw 132 KiB into the node's link. So replies are charged on arrival, as a debt that outlasts the connection.

## What it costs

[The manual](earlier-figures.md#gateways) has the figures. A payment and its receipt cross the hop twice, and the gateway itself adds under a millisecond to that
at the median. In two runs without delay, beside 5,000 wallets and on an overloaded machine, it added 2 and 4 ms.

The first run with delay gave 289 ms, against 228 for UDP over the same distance. That was the lab. Its delay counts from a datagram's arrival, which TCP does not report,
and a driver with delayed datagrams in hand put off reading. With each read as it came, both took 223 ms.

Holding 5,000 wallets was easy, and [paying them all at once](bugs/payday-overloads-a-gateway.md) was not. Leaving requests in TCP had seemed enough, but it only keeps repeats for later.

## A near gateway that brings no quorum

An independent tester (a model) gave a wallet one gateway nearby whose node had lost UDP, and a sound one 300 ms away. The wallet doubted the first and dialled the second, but after 500 ms
it also dialled the first again, which won every time. Sends timed out. A gateway that was doubted in the last minute now waits for other dials to end. So a silent one can then cost 10 s, not half a second.

## A wallet that choked on its own repeats

The same tester had a wallet merge 1,000 coins through a gateway, which allows a connection 8 Mbit/s. UDP drops what a link cannot carry, but TCP queues it. So requests were repeated
before they had left, and after 3 s the wallet took its own queue for a bad gateway, hung up, and sent everything again. Four syncs in a row failed. At 256 kbit/s a payout of 20 rows had paid none after 120 s.

Requests now wait in the host for room on the connection, each at most once, and all their clocks start when they leave. That payout then took 16 s, against 19 by UDP on the same link, in one run each.
