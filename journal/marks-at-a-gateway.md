# Marks at a gateway

**Problem.** A full gateway dropped what had waited for 250 ms, and wallets took the silence for loss or for a moved group. So overload fed itself.
I counted the bytes of `thistle-lab gateway` by kind. Its 5,000 wallets come at 50 a second, and their young watches alone fill the default 32 Mbit/s after a minute.
In the next 10 s the wallets' sending rose from 1.4 to 11 MB/s. It was still 7 MB/s after 150 s, of which 65% were repeats and 24% new searches for zones. No payment got through.
That was one run with counters, on three shared cores.

## Options

| Option | Verdict |
|---|---|
| Wallets guess from delay, as on UDP | They did. One small wallet gets too few answers to learn anything, and a drop gives none |
| The gateway queues, and says nothing | On paper: the queue fills with repeats, which it cannot tell apart |
| It drops, and names a time to come back | On paper: it needs an estimate and loses the order. A queue is that estimate |
| It says what has left | Chosen. TCP keeps the order, so one number does it |
| WebSocket pings for that | A browser cannot send one |
| A new kind of frame | A gateway of 0.7.0 would close the connection. So a mark is a datagram for nobody |

A request behind an open mark is not repeated, starts no search and widens none. It gets its whole timeout once the mark is back. A slow mark also counts as strain, which already
spaces out renewals and holds back upkeep. Once 16 KiB wait for over 250 ms, the rest stays in the host, where rank counts.

Wallets without marks have a line of their own, which takes turns with the other. In one line that is seconds long, each of their turns would be late, and all they sent dropped.

A wallet redialled after 3 s without a quorum, even its only gateway, and so lost its place. The gateway now repeats the last mark once to say that it is in line, and the wallet then dials only others for 20 s.

## What went wrong next

- With marks alone, 1,250 wallets at 8 Mbit/s were once paid in 33 s, but in two later runs a tenth were not after 120 s. Their early bids had made the line longer than a request's patience, so answers came to nobody.
  Now a request that is said to be in line does not time out for two minutes, no early bid is made while the host is behind, and other upkeep waits four times as long as the line.
- At 100 payments a second, pushes took most of the link, since every member pushes each note and replies go first. About 12 payments a second were credited. A full gateway now passes on two pushes a second for an idle wallet.

## Sharing the room

The host served its classes of calls in a fixed order, so pages of the log kept listings of notes out for 35 s. Room now goes by bytes: upkeep gets an eighth, and the classes of one rank equal parts.

That alone did not speed up [the shop's rush](bugs/rush-at-a-gateway-crawls.md), although I had taken it for the cause. Sales without an invoice are told only once they are logged, so the pages themselves are the limit.
On a full gateway a long write now goes to five members of seven, and the other two copy it within 6 s. Silent members are left out first. That is not done over UDP, where lateness may be the nodes', and copying would add to it.

Not tried: leaving out a page's third place, since nothing would make up for it. Nor shorter entries: most of such a sale's 630 bytes seem to be its transaction's inputs, which 52 sales share, but that takes a new format.

## Figures

Each is one run of real processes on three shared cores, with stores in memory.

| Paying 5,000 wallets at 32 Mbit/s | Until all were paid | Bytes |
|---|---|---|
| Before | 4,110 after 120 s, in an earlier run. Mine collapsed before the payments | over 374 MB |
| Marks | 33 s | 95 MB |
| And patience, with no early bids | 34 s | 98 MB |
| And two pushes | 18 s | 53 MB |

Two pushes and one question to a group take about 10 kB, so the least is about 12 s. The rest of the 187 MB is upkeep, which follows.
A calm payment through the gateway took 370 ms, at 80 ms and a hop of 40, against 366 by UDP with that hop added.

Then `--wallets 1250 --mbit-per-s 8 --rush-per-s`, which pays for a minute right after such a payday:

| Offered a second | Seen a second | The rest seen after | A payment 10 s later |
|---|---|---|---|
| 40 | 33 | 73 s | over 60 s |
| 80 | 53 | 54 s | over 60 s |

So the rate does not fall under twice the load. But waits are not calm 10 s later: [that is a miss](bugs/upkeep-fills-a-gateway-after-a-rush.md).
Not measured: a real browser, and a crowd of wallets of 0.7.0.
