# Intents: how a wallet never signs twice

**Problem.** A key that signs two transactions is burnt. A wallet that crashed, an old backup and a second copy all
risk it, and a local journal protects only against the first. Users of the nearest systems complain most of coins
locked by their own retries, and of timeouts that make them pay twice.

## Options, on paper

| Design | Why not |
|---|---|
| Write the transaction to disk first | Does nothing for a backup or a second copy, and puts an fsync on the path. |
| A write-once intent at the coin's group (the starting design) | Two copies can split the group 4 to 3. Neither has 5, and when 2 members may lie nobody can tell whether the 4 were once 5. The coin is stranded. |
| A one-round fast path for any proposer, with recovery | Needs 5f+1 members, or all 7 answers. |
| Let a wallet withdraw its own intent | A restored backup cannot know that the lost copy had not already signed. |
| **Paxos in a slot, with Prepare done ahead** | Chosen. Values and ballots are signed by the owner, so liars can only hide them, and any two quorums share an honest member. |

Only the last was built. Prepare costs nothing on the path: see [ready-coins.md](ready-coins.md).

A transaction needs several slots, one for each coin and each id, and Paxos decides only one. So an intent can be
*dead*, and a slot whose value is dead moves to a new generation. Putting the whole intent in every slot would
multiply a payout's 40 to 80 KB by its slots, so the first coin's slot has it and the rest hold pointers.

A lasting slot for each coin would have kept every intent for ever, and made the archive needless for outgoing
payments. It would also have more than doubled what a node keeps for each spend. We drop the slot and archive in
batches. The price is a window in which a lost disk loses a payment's address and memo, though never its money.

## What the tests found

The tests kill a wallet after each single message of a send, and race copies among crashing and lying nodes, with a
tap that fails on any second signature. The tap never fired. These did go wrong:

1. **An intent came back from the dead.** One that few members had accepted was missed by a restore, which showed the
   full balance, and was found and paid by the next sync. Paxos allows that, and someone who had seen no payment
   would have paid again. We had assumed that an empty Prepare settles the matter; only a decision does. The first
   sync after a restore or an online run now decides `Void` for each coin that it checks. An old backup cannot tell
   that it is one, so there the id is the only defence.
2. **False refusals for lack of funds,** three ways: the money had just been paid under the same id by a recovered
   intent; it was held by a proposal that was about to die; the wallet was still restoring.
3. **Lost change,** at seed 164 of a 400-seed search. Only the first input's spend lists the outputs. A liar showed a
   pending one in the form of a later input, with the same true signature, and the copy dropped the coin and waited
   for a first input that did not exist. Such a coin now stays in doubt until its transaction is known.
4. Reading that fix showed one more. A liar that holds the only copy of a spend can end every Prepare by showing its
   signature, and deny it to every read. The wallet now asks the other members for the intent.

## What the fence costs

A restore of 10,000 received payments took about twice as long as settling them. After deciding `Void` in a coin's slot, it
opened the slot from the first generation again, and so prepared and decided the same value a second time. It now goes
straight to the next generation: 3.3 to 4.1 s against 5.0 to 5.9 s, in three alternating runs on 4 cores of a busy machine.
What remains is a peek, two Prepares and an Accept for each coin, and the wallet's one thread is the limit.

## The one time that a wallet did sign twice

It took the simulator, in one seed of a search of tens of thousands. One copy had prepared a coin, and another
outbid it and spent the coin. Members drop a slot when they mark its spend saved. Then two of them retired. Their
successors sealed with the spend, as they must, but on one word only for its mark, and there was no slot left to copy. An
acceptor refused only for a *saved* spend, so they accepted the first copy's dead ballot, and it signed.

We had taken "a saved spend says all that its intent did" to hold at every member, but a spend and its mark travel
apart. An acceptor now refuses once it holds any spend of the key. That costs nothing, since a signature exists only for
an intent that was decided.
