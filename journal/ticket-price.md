# What founders are shown

## The problem

A ticket is destroyed. At 40,000 nodes and 3% churn an hour that is 10.5 million tickets a year. The guide's example, 500 of 21 million
tokens, bought 42,000 tickets: 35 hours of churn, or 1.7 hours once the fleet's own 40,000 seats are paid for. Nothing said so. The threat
model told founders to set the price high, and its lowest figure for a capture, 248 tickets, took each attack alone.

## The attacks together

The model keeps the attacker's seats fixed, replaces honest nodes, and looks every 6 hours for a year. Forcing 10 out is the same search in a
group of 17. Both together is that search at every look. Medians of 31 networks of 40,000:

| f | Waiting | Forcing | Both |
|---|---|---|---|
| 1 | 42 | 46 | 38 |
| 2 | 268 | 248 | 166 |
| 4 | 782 | 848 | 609 |

The estimate beforehand was 190. The two gains do not multiply (that would give 148), because hostile seats must still lie close to each other,
and waiting does not move them. At 2,000 nodes and 30 days, `f = 2` gave 27 with or without the wait, which broke a test that expected a strict gain.

## Options

| Option | Outcome |
|---|---|
| A table of figures in the program | It fits one fleet size, and goes stale when the model changes. |
| A closed formula | The looks are not independent, so it would need its own check against the search. |
| **The search itself, as the crate `capture`** | One piece of logic for `genesis` and `odds`. Nine networks of 40,000 take 9 s of CPU, once in a network's life. They give 162 against 166 for 31; for waiting alone it is 346 against 268, so the figure is shown as "about". |
| Refuse a price that does not last | Whether it lasts depends on a fleet that only the founders can guess, and a network for a week's trial is fine. |
| Derive the default price from the supply | It swaps one harm for the other: 1,000 tokens of a billion lasts 33 days at the full size, and a price that lasts a century sells a group for about 150. |

The figures come before the passphrase, so that founders can stop with nothing written. They are given for the founders' own number too,
since 3 tickets capture a fleet of 7 once its nodes can be flooded, and that is the network on its first day.

## What no price can do

The cost of a capture, as a share of the supply, is its tickets over all the tickets that the supply ever buys. For a century at the
full size that is 166 in a billion, whatever the units. Only less churn or a larger `f` moves it.

Designs that would keep the money lost on paper. Paying tickets to a key that genesis names gives its holder seats for nothing, and so a group and a mint.
A deposit that comes back is a free redraw, and selling seats lets the buyer aim.
