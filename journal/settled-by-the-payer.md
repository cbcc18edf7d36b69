# The payer settles

## The problem

A payer keeps its old key, and a burn stops that key's children. So until 0.4.0 a payment was safe only once its recipient had spent it again, with the seed.
After a payout to 40,000 offline recipients none was final, and no shop could keep its seed offline. Each of the two spends also had 7 members ask 7 others about its parent: 196 of a payment's 242 messages.

## The decision

That second spend now has no key. It lives in the group of the payer's coin, the payer writes it, and later spends carry its certificate. [The protocol](../docs/protocol.md#settle) has the rules,
and [the cost](cost-of-the-settle.md) the figures.

| Option | Why it lost |
|---|---|
| Members tell each other, in 2.5 round trips | 56 messages against 28, and 380 against 76 at `f = 6`. Nobody sends the settle, so nothing is left to refuse after a burn |
| A settle in another group, with vouches sent ahead | Those are tips, which [broke promise 4](bugs/child-saved-after-parent-read-burnt.md) |
| A settle in another group, with a parent check | Safe and as quick, but it keeps 98 messages. That check remains, for certificates that do not fit |
| Plain acknowledgements as vouches | After a burnt reading, 2 honest members may lack the proof. One marks a late settle, and 2 liars make it spread. The model finds this |
| One settle for a transaction | Merges take a round trip more, and checking only the first input makes money |
| Certificates of past groups | Former members' keys then pass an unsaved parent |
| The note beside the intent, as before | Junk then looks like a slow payer for ever. That was the cause of waiting and dormant claims, which are deleted |

Those were judged on models and counts. Only the chosen design was built.

## What changed in the building

| The design | Built | Why |
|---|---|---|
| A vouch has one more signed byte | Its first Merkle sibling is a constant | Stored proofs of equivocation keep their bytes, and one signature covers a batch of both kinds |
| A settle is a new kind of item | It is a record like a spend's | Words, doubts, rulings, chunks and seals then need no second copy |
| Certificates are read before the intent, and servers keep them fresh | They are fetched beside the intent, and kept for 60 s | It costs no round trip and no upkeep. The price is that a server can commit a coin whose parent's cell has just stalled |
| A node takes certificates for 5 minutes after it has compared rosters | It asks for the sum of the roster with a fresh id, and counts from the asking | An answer can lie in a paused node's socket |
| The first sync writes old coins' settles | Their spend does | A sync then costs the same with any number of coins. Old coins' parents are the wallet's own keys |
| A note follows from the plan | It is also salted from the seed | The plan is in the log, so the *payer's* view key could post the note early. The recipient would clear it as junk, and the inbox never takes a cleared note again |
| A transaction's notes share 30 s before they are contested | Each has its own | An early note used up the true one's, and a balance was wrongly `complete`. The wallet's tests found it |
| A note that is answered and undecided is contested after 30 s | Not if 3 members acknowledge its settle, and nothing is burnt | An independent tester (a model) kept one member behind and killed two. A final payment was then missing from a `complete` balance |
| One hint, for payments of one input | One for each inbox and input, up to 64 | Several inputs were a round trip slower |

## Wrong guesses

- Coins looked as independent as before. They are not: all outputs of a transaction have the payer's cell as their parent until they are spent, where each used to move to a cell of its own.
  A stall freezes the same share on average, but in larger lumps. Several tests' set-ups assumed otherwise.
- A few more messages shifted every simulated schedule. That showed three older tests to pass only by their seeds: two of the log, and one of repair behind a short queue.
- The four steps were to land one by one. Recipients' and payers' settles side by side would have needed their own tests for an hour's life, so all four went in together. No step was measured alone.
