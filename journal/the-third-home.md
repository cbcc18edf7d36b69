# Keeping the third home current

A log needs two of its three homes, and a [rescue](rescue.md) may have only the other. In 0.7.0 that one heard of a head twice a second under load, and after income. So it often lacked all of a wallet's sends,
and a note was cleared whether or not it had answered. Whatever mends that must not add to a payment's wait.

| Option | Why not, or why |
|---|---|
| Send every head to all three | Not built. Half as many writes again at any load, and on a narrow link the intent would wait behind them |
| A new head for the third when work ends, as after income | A command would exit a round trip later |
| **Repeat the newest proposal to it, from a loop of its own** | It decides nothing, so it needs no turn. A server does so a second after its head. A command sends its last head to all three at once |

A note is cleared only once every home outside the listed stalls has its payment, so the payment is always in the inbox or at the last home. A copy that has not written the newest head has one decided for that.

## What failed

- Hurrying whichever head was newest sent the intent, and the last head then waited behind it: 2 round trips to exit, and not 1. A head is now hurried only if it was proposed in haste.
- A command that waited for the answer lost two time-outs to a dead home: 254 ms where `a_fresh_command_loses_no_time_to_any_one_stalled_quarter` allows 180. It now waits as for any straggler.
- With a fixed second, an amendment on a slow link sent 10.0 MB, where its test allows 8.9. The pause is now at least six time-outs, which grow as the link fills.
- Giving out no address until every home has it stopped `address --fresh` beside one silent cell, which `every_copy_does_everything_whichever_cell_is_silent_and_unlisted` forbids. The rescue searches for such addresses instead.

## Cost

In virtual time, a payment takes as many round trips as before, to be final and to exit.

| | Before | Now |
|---|---|---|
| `Accept`s of a `send` | 28 | 35 |
| Of an idle `sync` | 14 | 21 |
| Of a lone entry at a server | 14 | 21 |

While a home is silent and not listed, notes stay in their inboxes, and each sync meets them again.
