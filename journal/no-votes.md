# Three round trips: marks without votes, and tips

**Problem.** A payment took 4.5 round trips and about 384 messages without lookups. 84 of those were votes, by which a
group proved to itself that a spend was saved, and 168 were parent checks and their answers. [The earlier
entry](finality-path.md) had rejected every shorter path, for two reasons: a child could rest on a parent that nobody could
name after a burn, and "not burnt" could be established at a moment of the client's choosing.

Q is a parent of the payer's spend P, S is the settle, and G(x) is the group at x.

    0    Accept -> G(P), note -> inbox
    1.0  payer: Write -> G(P), Tip -> G(Q).   recipient: Write -> G(S), Tip -> G(P)
    1.5  G(Q) vouches to G(P). G(P) holds the recipient's tip
    2.0  G(P) marks, acknowledges, and vouches to G(S)
    2.5  G(S) marks and acknowledges
    3.0  five acknowledgements: final

Five members that each say "I hold this spend, its parents passed, and I know no rival" already prove it saved. So the child's
group can count the five itself, and the votes say nothing new. Three round trips is the floor for a wallet that decides its
intent before it signs.

## Options, counted on paper

| Design | Round trips | Messages | Verdict |
|---|---|---|---|
| Votes | 4.5 | 384 | Replaced |
| Votes, tips, and final on 5 acknowledgements with a durable *voted* state | 3.5 | 300 | The fallback, had the naming below failed |
| No votes | 3.5 | 286 | What a write falls back to without a tip |
| No votes, and tips | 3.0 | 202 | Chosen |
| The signature as 5-of-7 shares, sent with the intent | 2.5 | | Reused shares burn an honest key, slots could never be dropped, and a lost note loses the money |
| Tip before signing | 2.5 | | "Unburnt" would be established before the spend exists |

## Each step, measured

`scale --nodes 400 --seconds 5` with seeds 901 to 903: 3,000 payments on the simulated fleet at 80 ms, wallets and nodes together, with no
violation in any run. "No tips" is the chosen code with `Client::tip` returning false. Fat vouches are `experiments/one-mark/fat-vouches.patch`.

| Design | Final, ms: p50 | p99 | Messages a payment | KB |
|---|---|---|---|---|
| Votes (0.2.0) | 402 | 424 | 390–391 | 69–70 |
| No votes, no tips | 317–318 | 360–379 | 284–288 | 59–60 |
| No votes, thin vouches | 275 | 296–336 | 219–222 | 61–62 |
| No votes, fat vouches | 275–276 | 332–337 | 218–223 | 118 |

Dropping the votes gains a round trip and 104 messages by itself, and tips half a round trip and 65 more.

On real processes and 32 quiet cores, `322b402` and `d98ef13` ran alternately three times, at 80 ms and with coins that have parents. Sparse is 1,000 nodes and 75 payments a second
for 20 s, and Distant 200 nodes and 1,000 a second for 8 s.

| Load | Design | Final, ms: p50 | p99 | Node CPU, ms | Messages | fsyncs | Turns |
|---|---|---|---|---|---|---|---|
| Sparse | Votes | 368 | 372–373 | 55.2–56.4 | 527–533 | 53.3 | 444–449 |
| | No votes, no tips | 286 | 326 | 50.8–51.3 | 426–430 | 39.3 | 406 |
| | Tips | 246–247 | 324–325 | 48.9–51.6 | 361–362 | 39.3 | 381 |
| Distant | Votes | 495–548 | 552–619 | 15.1–17.5 | 399–400 | 13–17 | 24–32 |
| | No votes, no tips | 317–401 | 379–444 | 14.1–15.6 | 301 | 14–23 | 30–67 |
| | Tips | 277–305 | 337–358 | 13.4–15.8 | 234 | 19–23 | 40–57 |

A third of the messages went, but only a tenth of the CPU: it follows the turns. Tips save time, and no CPU that we can see.

The model of one key (`experiments/one-mark`) passes its 30 runs, of up to 52 million states, and fails its 13 mutant runs.

## What a mark no longer means

A mark used to mean "saved". Now it means "my parents passed", and a race can mark both spends of a key. Every place that
took one mark, or three, for proof had to change. We found them by splitting the type: `Mark::Passed` and `Mark::Saved`.

| Took marks for proof | Would have | Now |
|---|---|---|
| A valid reading, on 3 | Let two spends both read valid | 5, with no rival |
| The audit, under a burnt key | Followed either spend | A child's mark names the transaction that passed, in 16 bytes |
| A proof of payment, and a payer that finds its own key burnt | Called a final payment burnt | The same name, read at the child |
| A record, which held one spend | Dropped the spend that children rest on | Other marked spends lie beside it |
| A holder of shares, and a jury | Given a joiner and one liar a second pick of seat | See below |
| A wallet that read "absent" under a burnt parent | Dropped a note whose settle could still be saved | [It keeps the note](receiving.md) |

**Draws.** A jury must ignore a late rival, since a liar may hold the key's signature on a replaced draw. The first plan was to
have 3 holders sign the draw's id, and to carry the signatures in the admission. That changes a stored format, and old
admissions have none. A second level of mark needs neither: a member that has itself read 5 marks and no rival records
the draw as `Saved`, which is just what the old mark meant. So old records are right as they are.
`experiments/one-mark/src/bin/draws.rs` explores 12,628, 10,232 and 8,888 states with 0, 1 and 2 liars and finds no second pick. Its five
mutants fail: counting marks beside a rival, trusting one's own mark, three words of a mark, two words of `Saved` (with 2 liars), and
keeping no such state, where a late rival voids a paid seat.

**The rules are one crate.** `thistle-rules` has no time, randomness or storage. Each step yields a value that only it can make
(`Vouched`, `Passed`, `Grant`, `Pledge`), and the store's merge drops any mark that comes without a grant. It asserts that a merge forgets nothing.

## Thin vouches

A vouch can carry the whole child (fat), or a token for it (thin). Fat ones nearly doubled a payment's
bytes and saved no time, since each of 49 vouches for each parent repeats the spend. A fat tip must also be limited to small
spends: one of 1,024 outputs and 16 parents would fan out to 32 MB. And the parent's group would verify a signature for strangers.

The objection to thin ones is that a client can tip, burn the parent, and then write within the second that vouches are kept. The token is a hash
of the child's signature, so the child was signed, and announced, before the burn. A slow link does the same to a fat tip or to a
plain check's answer, and no reader can tell the two apart. So safety does not rest on that clock: it only bounds memory and keeps the window short.
`vouches_cannot_be_parked_until_the_parent_has_burnt` and `vouches_for_one_spend_do_not_serve_another_of_its_key` pin both halves.

## Wrong guesses

- **"A read can ask unmarked members again at once."** It doubled the load on quick members for every absent key: 4,940 requests where 2,240 were
  due, in `fast_members_do_not_run_ahead_of_the_fifth`. They are now asked again only when a majority has answered and the read must go on.
- **"A tipped write is tipped for everyone."** After a change of group the newcomer waited out a timer for vouches that had gone to the old group:
  107 ms where 45 were allowed, on 2 ms links. The client now clears the flag when it turns to another group.
- **"The witness can go at the mark."** A member that missed the write then has one word and nothing to check. Members keep their latest 512 KiB of
  witnesses in memory and hand them to a copier.
- **"Only the audit and proofs follow a burnt key."** A resumed join did too, and gave up a paid seat whose ticket had burnt after its draw was saved.
  It now goes on to the draw, whose mark shows that the ticket passed.
- **"A majority of answers means that the route is good."** That held while a valid reading took 3 marks. With 5, one liar and one member at a stale
  address kept a saved spend pending for ever, and its payment was never credited (seed 506742, one in a search of 20,000).
- **"Each member has one word for each group."** A parent read remembers 4 groups. Once an older one was forgotten, a member's repeated word replaced its word
  for that group, and stood beside the one that it had already given. Four members then made five (seed 1044002, one in 100,000, with no liar). The fault was in 0.2.0 too, where
  members seldom spoke twice. With vouches and checks both, they do. The rule's own tests had never changed the known groups between two words.
