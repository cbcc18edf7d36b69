# Waits for a turn

**Problem.** No copy of a wallet should wait over 5 s for its turn at [the log](../docs/log.md). [A tester](testing-the-log.md) (a model) saw longer waits in two scenes.
Real processes here are debug builds with optimisation, on 10 nodes of a shared machine.

## Beside copies that lose 40%

A winner is left 3 terms to start, which a far copy needs. A lossy one uses them up. Turns went round, so a sound copy sat out both others' in a row.

Each cell is the sound copy's longest wait in 30 simulated worlds of a minute, and in how many of them it reached 5 s.

| What a copy's rank gains for a term | Two lossy, 2 ms | 100 ms | 250 ms | Four lossy, 20 ms | Three sound copies at 600 ms |
|---|---|---|---|---|---|
| 1, as before | 7.2 s, 23 | 7.2 s, 29 | 8.0 s, 30 | 11.8 s, 30 | 9.3 s |
| 1 to 3, against its timeout for the homes (with other dice) | 4.9 s, 0 | 5.3 s, 5 | 5.7 s, 10 | 6.4 s, 14 | 9.1 s |
| 1 to 9, likewise | 3.6 s, 0 | 4.3 s, 0 | 4.3 s, 0 | 4.1 s, 0 | 13.5 s |
| 8, halved for each second of its last reading's age | 5.6 s, 4 | 5.2 s, 2 | 5.3 s, 2 | 6.9 s, 6 | 9.3 s |
| **8, halved for each whole second of that timeout** | 3.9 s, 0 | 4.6 s, 0 | 4.8 s, 0 | 6.5 s, 2 | 8.6 s |

With 3, a lossy copy that had waited 6 terms tied with a sound one that had waited 2. The smooth 9 is best beside loss, but it also ranks far copies by the noise in their timeouts,
and a trace showed that a busy processor alone takes a timeout over a third of a second. The chosen rule treats all copies under a second alike. It needs no timer, and cuts no turn short.

On real processes the longest wait fell from 5.8 and 6.0 s to 3.0 s in three runs of three. The simulated lossy copies wrote 289, 71 and 47 entries, against 283, 97 and 45.
One that loses 20% beside two busy sound ones waits 3.1 s, as before.

## Beside a killed payout

The guess was that a dead winner kept the turn. With the whole machine, a server's payments took at most 3.4 s beside a payout of 30,000 or 60,000 rows. With all processes on one core they took 5.8 and 6.5 s.
In a trace of the first, the server won each turn about a second after it asked. The rest went to rebuilding the other copy's transactions, at up to a second for 500 rows, and to finishing them beside its own.

Simulated nodes, which count no CPU time, showed a queue as well. A copy finishes every open transaction that it finds, so a payout's 16 batches gave it 8,000 notes to post.
Its own next payment waited behind them. At 80 ms a cancel took 0.6 s, turn included, and the payment after it 5.1 s.

An online wallet now posts at most 32 of other runs' notes at once in each sixteenth of the address space. One limit for all would let a stalled inbox hold up every other.
That payment takes 0.25 s. On one core the slowest took 4.5 and 5.0 s, and the slowest cancel 3.0 s. By that limit, a server needs 20 s for 8,000 such notes to one address at 80 ms. Commands post as before.

## What is left

- Beside four lossy copies, and among copies at 600 ms, a wait can exceed 5 s.
- A copy that itself loses 40% often takes over 25 s for a payment.
- Every copy rebuilds every row of a payout before it can lead.
