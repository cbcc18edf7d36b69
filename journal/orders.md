# An order has one fate

**Problem.** Copy A of a wallet answered 504. The documented repeat at copy B got "nothing was paid". A deposit arrived,
and A paid. `is_paid` had the same gap: it prepared the id's slot and found it empty, but an intent in a coin's slot could
still claim the id later. [Intents](intents.md) had taught the same of coins: only a decision settles anything. Orders also
lived only in memory, so nothing showed them, and people entered them again.

## Making a refusal bind

These were weighed on paper, and only the last was built.

| Design | Why not |
|---|---|
| Cancel the order when its caller gives up | The intent may be half accepted, and a copy that is cut off cannot end it. |
| Decide `Void` in the id's slot | It kills intents, but A's order just tries the next generation. |
| A refusal value, with the next generation as usual | A slot keeps only its highest proposal. One dead intent later the refusal is overwritten, and A never sees it. |
| `Void`, and then a Prepare far ahead | Between the two, another copy can pay in the next generation. The jump would pass a live value, and the id could pay twice. |
| Refuse an id for ever | Topping up and repeating is the normal use. |
| Compare the times of request and refusal | Safety would rest on clocks. |
| **A `Refused` value whose successor is the next multiple of 1,024** | One Accept. Every copy computes the same successor, and the generation alone counts the refusals. |

The value has a nonce. Without one, a copy could take an older refusal for its own, though a third had been asked again since.

A copy that meets a refusal cannot tell whether its own request came before or after it. Always assuming "before" is safe,
but fails the first honest repeat at any other copy, and two copies behind a round-robin proxy would refuse in turn for ever.
So a request counts as later if its caller is still waiting: the two calls then overlap, and either order is true. A caller
can leave unnoticed, so that holds for only 3 s. That window is what remains of the gap.

An order without an id is not stored, since a restored backup would pay it again with other coins. Commands mint an id
instead. Its Prepare runs beside the coin's, and the order's fsync beside both.

The storm with partitions and callers that give up caught each of two mutants in 4 of 16 seeds: one ignores lives, and one
records no refusal. It first required some refusal in each seed, and 3 seeds in two searches of 400 had none. Each storm now ends with
one. Reading found two more faults: a repeat that had queued behind a refusal counted as new however old it was, and a liar
that hid a transaction's outputs got a paid id reported as burnt.

## Whom it paid

The id's slot already held the intent's entropy and the outputs' indices. With the repeated order, that gives each proof's
secret at no cost. A restore does not know the ids, so the server also waits for the archive before its 200. That is two
round trips more for the payer's caller, a page for each lone payment, and nothing for the recipient.

## Requests

Refusing unknown fields catches `&amp;` and capitals. It cannot catch the likeliest damage: a shell ends an unquoted request
at `&`, and what is left is valid. Hence a checksum, placed first. Only a cut before the `?` goes unnoticed.

## Recovery

Two copies hold the same 1,000 orders while 3 of 7 nodes are paused for 40 s. The figures are seconds from the end of the
outage to the last answer. On the virtual network with 80 ms round trips, seeds 0 to 2, with `experiments/recovery/switches.patch`:

| Code | Seconds |
|---|---|
| None of the three changes | 18.0, 13.9, 14.8 |
| All three | 4.2, 4.3, 4.2 |
| Without the fresh round after a pause | 4.2, 4.3, 4.2 |
| Without one task for each intent | 4.1, 11.2, 4.1 |
| Without the queue's peek | 13.3, 11.0, 12.6 |

We had blamed the stale round. It is real, and a scripted rival starves a proposer with it, but once tasks stop fighting it gains
nothing here. The largest cost was unforeseen. One copy had paid everything after 3 s, and the other took 10 s more to find
out, one dead intent at a time.

Real processes showed what virtual time hid: neither copy got ahead, and the wallets' one thread was the limit.
These are release builds under `experiments/recovery/run.py`, on 32 cores with a load average of 50 to 125 from other work, so they are noisy:

| Code | Seconds |
|---|---|
| 0.2.0 | 55.8, 54.7, 42.6 |
| The three changes | 7.4, 11.5, 8.9 |
| And the copy that is behind gives way | 7.0, 9.2, 6.6 |
| And coins are prepared anew (below) | 7.8, 9.6, 15.7, 8.1, 9.1, 10.7 |
| And a transaction is read once for all its orders | 9.2, 11.9, 10.3; 5.7, 5.6, 4.5 |

With the protocol without votes and one way to call (`cbf1b79`, load average 55), three runs took 3.8, 3.9 and 4.0 s.

Runs went three at a time, and the last three were started 7 s apart. One build gave both 4.5 and 11.9, so the last four rows cannot be
told apart, and the aim of 10 s needs a quiet machine to confirm. Not tried: keeping the ballots while a backlog tries them all anyway.

A check of two served copies then found orders that hung for over a minute on a whole network. A copy that restarts moves
every coin's slot on. The other held up to 128 ballots, all stale, and used them up one dead intent at a time, with pauses of up to
5 s. It now drops them all at the first such death. The smallest reproduction hung in 2 of 4 runs before, and 0 of 4 after.
