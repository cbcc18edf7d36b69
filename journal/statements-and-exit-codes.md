# Statements, and how a command fails

**The problem.** A treasurer could not close a month: `history` had no dates and no balances. A program could not tell a refused `send` from one that might yet pay, since both exited 1 with words on standard error.

## Balances

The opening and closing balance are sums of the history by date. Entries lie in the order in which a copy learnt of them, so no prefix of them is a month, and the sums take a pass over all.
The cursor's digest needed that pass already, so the sums ride on it. We did not index by date.

A sum can be negative, if one copy's clock dates a payment before the income that it used. It is printed so, not clamped.
A plain `history` asks nobody. With a date it makes the check of `balance` first, since a closing balance that silently lacks a month's uncollected income is a wrong answer.
Days are in UTC, as the times in the history are. A zone would be an option that makes two people's statements differ.

One reader writes all three forms, for the command, the server and the library. So a command that finds the wallet served only copies the server's bytes.

## Exit codes

| Option | Why not |
|---|---|
| 1 for any failure, 3 for a refusal, 4 for an unknown outcome | Scripts that users of 0.6.0 have written take 1 and "Nothing was paid" for a refusal |
| 3 only for errors that are known to leave a payment going on | An error that nobody has classified would pass for a refusal |
| **3 for every failure of a paying command that is not known for a refusal** | Chosen. A full disk before the payment began also exits 3, which costs a needless repeat |

A wallet that another process holds also gives 3, since that process may be the command's own earlier run.

A failure after a result, as in `sync` and `payout`, is added to the result's object. A second object would break every reader that parses all of standard output.
Holding results back until the exit would have merged them in one place, but `send` must have told its outcome before it forgets that it is untold.
