# Turns that last long enough

**The problem.** Busy copies [missed turns](bugs/tagged-requests-starve-a-busy-copy.md) if their intents needed pieces, and [far ones](bugs/far-copies-wait-over-5-s.md) cut each other's turns short. All figures are in virtual time.
[The patch](../experiments/far-turns/options.patch) applies to `ee105346`, and `X=a,b` turns its options on. `X=trace` prints each bid and head.

| `X` | Option | Kept |
|---|---|---|
| `even` | A waiting copy spreads its looks over its round trip. Three at once had left it blind for 600 ms of 800 | Yes |
| `start` | A bid that was seen to appear has three of the waiter's round trips from then, whatever term it bears | Yes, unless the waiter's own link is lossy |
| `alive` | And 3 s, once a head shows that its link works | Only if that head is prompt. Lossy copies get one through in the end |
| `flat` | 3 s in any case | No: beside two lossy copies a sound one waited 5.4 s |
| `shift` | A contested head names the term in which rivals will see it. In an earlier one they had both waited for nothing, and tied | Yes |
| `weight` | A long timeout lowers a rank only beyond three round trips. At 800 ms ranks had halved and doubled by chance | In another form: not at all while answers take a steady time. A lossy copy's quickest answer can be slow too, and a sound one then waited 5.02 s |
| `draft`, `page` | A turn is starting until its callers have drafted, and one of their entries is in a head | Yes. Waiting for all of them starved copies with streams of pages. Without a contest, `draft` only cost a `sync` one more head |
| | A contested leader looks at the log while it stores | Yes |
| `hold`, `always`, `third`, `back` | The last leader bids later, so that its promise hides no votes | No |
| `ride` | Entries without a check go along with the adopted head | No: every intent has one |
| `nopre` | Not even a higher rank cuts a start short | No gain |

## Far copies

The longest wait of three busy copies in 30 s, as the range over eight worlds, in seconds. Each row adds to the one above.

| | 600 ms | 700 ms | 800 ms |
|---|---|---|---|
| Before | 5.5–7.1 | 9.3–26.3 | 9.9–19.8 |
| `even` | 5.5–6.2 | 5.9–12.0 | 10.5–16.7 |
| `start` | 5.7–7.3 | 7.3–11.0 | 9.9–22.1 |
| **`shift`, `weight`, and `start` also for a leader that is outbid** | 5.0–5.8 | 5.9–9.4 | 6.6–9.6 |
| `hold`, `always`, `third`, `back` | 4.5–5.0 | 5.1–6.2 | 6.6–9.6 |
| `ride` | 4.5–5.0 | 5.1–5.5 | 5.9–9.6 |

**The goal of 5 s is missed.** The last two rows take four more rules, still miss it, and cost a wait of 15 s in one world when the delay was half a round trip and not a third.

## Large intents

The longest payment of three copies whose pieces take 1.5 s longer to store. The test allows 11.1 s.

| | Worlds | Seconds |
|---|---|---|
| Before | 30 | 9.0–16.7 |
| `draft`, `page` | 8 | 10.1–14.2 |
| And the far copies' four | 8 | 9.1–11.5 |
| And `alive` | 12 | 7.0–13.8 |
| **And looking while it stores** | 30 | 7.2–10.7 |

At ordinary speed, the longest payment in 100 worlds is now 5.5 s, where the test allows 6.6.

We had guessed that the first of these would do, since the trace of the one bad world at ordinary speed showed nothing else.

## What it costs beside lossy copies

A sound copy's longest wait beside two that lose 40%, in 160 worlds at 2 and 20 ms. The test plays two such worlds, and allows 5 s.

| | The longest, s | Worlds that reached 5 s |
|---|---|---|
| With these options off | 4.6 | 0 |
| With all that were kept | 7.0 | 5 |
| **But a lossy waiter goes by terms alone** | 5.0 | 1 |
| Nor has an unsteady one any other option | 5.3 | 2, and large intents waited 18.8 s |

So **that tail is still a little longer than it was.** We first blamed [the early third home](a-slow-home.md), whose removal changed nothing. Why a lossy waiter's patience matters was not traced.
