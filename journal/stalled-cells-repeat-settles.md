# A stalled cell repeats its settles

## The problem

A coin needed two cells, its own and its payer's, so [one stall could freeze a whole wallet](bugs/small-stall-freezes-a-whole-wallet.md).
Calling a key unspent needs a seal. Repeating a marked settle does not, since a key has at most one. [The promises](../docs/promises.md#what-a-stalled-cell-answers) have the rule.

## Options

| Option | Verdict |
|---|---|
| A stalled member signs for the settle | In a model, a certified settle then reads as absent: the old group may only be cut off. That breaks promise 1. |
| It answers clients as it does nodes | Wallets of 0.6.0 take 5 such answers for a final payment. |
| It answers whenever it is unsealed, or once its own hearing is 10 s old | The first widens the exception to every handover. The second starts anew at each change of view. The list lasts through those, and wallets have it too. |
| A node takes 3 repeated words, which needs no eviction | One honest mark would then pass a child, and the reopened cell could deny its settle for ever. With 5, three honest members hold the mark. |
| The wallet signs unasked | This was the plan. Among nodes of 0.6.0 it would bind the coin to a spend that cannot finish. |
| The wallet asks, and then uses the coin like any other | It moves nothing. But two liars can answer the wallet and not the nodes, and so tie up an order and its healthy coins. |
| **The wallet asks, and then pays the coin alone to itself** | Chosen. The answer to a client names no group, so no release counts it, and no message changes. |

## A wrong guess

The first version failed the tester's script, with 4 of 30 wallets frozen whole. That syncs 42 s after the loss: the cell is listed by then, but only 4 members are up until the evictions at 45 s.
So a wallet that has just heard of a stall now waits up to 12 s for a fifth word, if it has three.

## Cost

- One self-payment for each coin, and 7 checks for each transaction that paid any. A cell that answers none of 16 is left alone until the next try.
- The coins move together, which [may link addresses](bugs/sync-links-fresh-addresses.md), and each may land in a stall that is not yet listed. Only coins that are frozen already run those risks.
- A move that liars hold up counts as unfinished in each sync, until it passes.
- Marked is not saved, so promise 4 has an exception. The simulator's oracle and the history checkers do not grant it: a run that reaches it fails them. It takes 2 liars beside 3 members that are cut off for over 30 s, and a cheat.

Nothing here frees a coin in the cell itself, an inbox or a log's home.
