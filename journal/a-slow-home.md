# An intent and a slow home

**The problem.** The slowest 1% of payments lose most of their time before their intent is decided. The limit is one round trip. And [the third home](the-third-home.md) costs 7 more `Accept`s for each send.

## Where the time goes

[A patch](../experiments/far-turns/options.patch), with `X=intents`, timed each intent in `trace peak --rate 80 --seconds 40 --wallets 1600`, on 50 nodes at 80 ms, on 4 cores of a shared machine, with stores in memory. Of about 3,150 payments in each of four runs:

| An intent waited for | How many |
|---|---|
| A place, the turn or a piece | None, in the one run where that was counted apart from the setup |
| Change, which is the dispatcher's wait and three round trips | 8 there |
| Its page or earlier heads | Up to 22, nearly all in one burst of one wallet, which we take for a shop's merges |
| Its head, for over 130 ms | 59, 19, 5 and 38 |

So in the log it is the slower of two homes. The third was asked only after a timeout, and that is three round trips at a wallet that has had few answers.

## What was built

- **A lone intent goes to all three homes at once.** The third would get it a second later anyway, so the requests are the same. That covers 83% of the intents of `peak`. A server's and a command's are soon followed by a head that the third gets instead.
- **On a steady link the third is asked a third of a round trip after the usual time.** On any link, that sent an upload over a full one 2% past its test's limit.

In virtual time at 100 ms, beside a slow home, a lone entry takes one round trip. Any other takes under 250 ms beside a silent one.

**On real processes no gain is shown.** The machine's noise was larger. These runs took turns, and had the second change on any link:

| Seed | p99, ms: before; after | Heads over 130 ms | Messages a payment |
|---|---|---|---|
| 11 | 407; 331 | 59; 18 | 211; 211 |
| 21 | 310; 313 | 19; 23 | 206; 208 |
| 22 | 319; 621, with every step slow | 5; 366 | 206; 208 |
| 23 | 310; 351 | 38; 45 | 214; 220 |

## The third home's cost was not won back

Between phones a payment takes 506 messages and 109 to 113 syncs, against 478 and 103 in 0.7.0 (30 nodes, one run each). That is 14 more requests, which fits one more home for each of the payer's two heads.

| Option | Why not |
|---|---|
| A command's `Ended` goes to the third home and only one other: 28 for 35 | A rescue from the home that lacks it would not know that the last payment is final, if its coin's cell is stalled too |
| Write to fewer members of the third home | The others copy it, with the same syncs |
| Back up no head that has no new entry | A run cannot tell whether the one before it died before its backup |

Each head that a rescue may need must reach 21 members, so this is the floor for what it is given. All three were only reasoned about.
