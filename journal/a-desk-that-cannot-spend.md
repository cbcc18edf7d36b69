# A desk that cannot spend

## The problem

Offline signing needs an online copy that remembers what was paid, or the same payroll pays again. That memory is the log. But the log's slots belong to tweaks of the spend key, and a view key knows the
tweaks. So whoever can write the log can spend. And any copy with the seed signed each intent that it found there.

The design was only argued. This file says where the code differs from it, and why. None of these choices was about speed.

## What a copy with the seed logs after the move

| Option | Fault |
|---|---|
| Its intents carry their signatures, as a desk's do. This was the design, and has one kind of intent | It signs before the log has decided. An intent that loses a race stays in the log, beside the winner's signature of the same coin or id. Whoever reads the log could burn the coin, or pay the id twice |
| The same, with the signatures sealed against view keys | Every desk, and its thief, can still do that. Honest wallets would sign one coin twice as a matter of course |
| A MAC that only copies with the seed can check | Desks and view keys could not tell which intents count, so copies would disagree |
| **The seed signs the record, and still signs the transaction only once that counts** | One signature and one check for each intent, and 66 to 69 bytes. The dispatcher is unchanged |

A desk's `Signed` must carry signatures. It can lose a race too, so they are sealed under the desk's secret.

## Other ways from the log to a signature

The design named only intents. Reading every caller of `sign` and of the dispatcher found three more:

| Way | Now |
|---|---|
| The importer's record of an earlier release's intent | It needs approval too |
| An open intent is believed if any of its coins has a final spend. A thief could put a coin of his own first | Open entries pass the same check as decided ones, in `record_in` |
| `payout --id X` pays the rows that the log has, and a server resumes such a run | A copy with the seed needs the file |

## The move

The design's trial had shown that an empty log takes presigned heads. It had not shown how a later reader learns that they were decided. A copy with the seed sends `Prepare` to the first homes, which hides the
votes, folds the move, and leaves. No head ever counts the move, so it would stay open for every later desk.

- To count the move in the presigned head is unsafe. If only one home got that head, a desk would follow it while the seed began another log in the other two.
- A last head from whoever hid the votes is lost in a crash.
- So a reader takes any use of the new homes as the proof, and reads the first homes again after that.

The move keeps the log's numbers and digests, so nothing above the log knows of two sets of homes. The log key follows from the salt seed, so a desk has one secret more than a view key, and not two.
A seed from before 0.5.0 gets no presigned heads: its import may have to sign, and that was not worth a second path.

## A wrecked log

A thief cannot spend, but one unreadable entry stops every copy for good. The design said to sweep from the signer's journal, and had no code for that. It would have been a way to hold the whole supply to ransom.

`rescue` already follows spends to their change. With the log ignored from the move on, it lacks only the notes, and the numbers of the addresses. It lists all 1,000.

The first test of this lost 3 of 823 units. The owner had restored the words to look at the damage, and that copy logged an income and cleared its note. So once a wallet takes desks, only the signer clears
notes, and it keeps them. The cost is that a wallet which takes desks must make a trip every few thousand payments, even if a copy has the seed.

## A tree of transactions

`open_transfer` takes a child for proof that its parent is final, if it does not know the child's coin. The fold now enters that coin first, so the old rule stands unchanged.

Each descendant of a burnt transaction sees its parent's fate, sends nothing, and logs its own `Ended`. Its other coins first counted as lost, and [are now freed](bugs/burn-loses-a-plans-other-coins.md).
`submit` asks after every coin before it logs, so this takes a burn within that moment, or a later one by other software.

## What is left

- A thief can replay an approved intent that had lost, so a payment that the owner once proposed may be made after all.
- A thief can forge income, ids and rows, so every copy's books are only as good as the desks.
- A desk holds all of a trip's transactions in memory, at about 2 KiB a row, and builds the open ones again at each start.
