# Coins beside a stall

## The problem

A tester killed 3 neighbours under a served wallet that paid 100 tiny amounts a second. That stalled 3% of the space, and 21, 80 and 95% of the balance stayed pending or frozen.
A cell is listed only after 30 s. Meanwhile each payment moved the wallet's largest coin to a new key, and so rolled the same dice for most of its money some hundred times. Change was also spent before it was saved,
so one stuck transaction took all its descendants along.

## The choice

The loss is about the stalled share times the value that moves, so move little.

| Rule | Why |
|---|---|
| Pay from the smallest coin that suffices | The large ones stay at rest |
| Cut change of over 64 times the payment into 16 | A wallet with one coin has small ones after a few payments. With a bound of 256, in a model of the tester's load the loss fell from 98% to 0.15%, or to 6% if the stall came before the first payment |
| Spend change only once it is saved | No descendants. It costs a chain of change 3 round trips a link, where it took 1 |
| Read each input's key and parents before a transaction of several | See below |

The design had no last rule, and without it the log would have made a new bug of the same kind. A Prepare at each coin used to show which were silent, and the log has none.
A merge of 16 coins, each with a key and a parent, meets a stall of 3% with a chance of 62%, and would tie up all 16 in an intent that cannot be taken back.
A command asks for its single coin too, since that goes beside its Prepare. A running wallet does not: it would cost each payment the round trip that the log saves, to protect one small coin.

## What is left

A coin of under 64 times the payment moves whole, so the loss is the stalled share times up to 64 times what is paid before the stall is listed.
The design's bound was 256. A running wallet with 40 coins of 250 payments each paid 500 beside a stall of 5 to 6%, in four simulated runs:

| Bound | Tied up beyond what was at rest there, % of the balance |
|---|---|
| 256 | 6.2 to 12.5 |
| 64, and also 32 | 1.2 to 2.1 |

A lower bound leaves more dust to merge, which was not measured.

## What was not done

Merging only dust. A shop's equal coins would then never be merged, and its first large payment would wait for all the merges.
