# Testing cheap copying

An independent tester (a model) tried [cheap copying](cheap-copying.md) against the promises that a saved spend is never lost,
that a mark needs `f+1` words of one group, and that a double spend burns within 60 s of healing. It found no fault in copying.

## Tried

The scripts are in `crates/node/tests/node/false_pages.rs`, in virtual time. All but the third run beside 10 payments a second.

| Script | Result |
|---|---|
| Every tag of every page collides with a known one, also while a member retires | Each member gets a spend that two missed, and the burn from two lone halves |
| Two liars send unknown tags, too many, endless `more`, or false ends | The same. The retirement ends, and each liar's link draws under one question a second |
| Two members and two standbys list, serve and confirm false marks, while a reader restarts | No mark is taken. With three members it is, as the premise says |
| Halves are held apart, with 20% loss and round trips of 200 to 400 ms | All burn 3.4 to 4.9 s after healing, in 4 worlds |
| 14 real nodes, half of them 0.6.0, with kills and pauses | No violation in 749 payments |
| 14 real nodes that switch level under load, with two partitions | No violation in 1,241 payments. The slowest burn took 5.5 s |

The real nodes ran a build from before the last changes to copying. It had tags.
The tests that the author changed keep their assertions. `one_empty_page…` now runs at level 1 only, and its sibling checks the same rule at level 2.

Not tried: a join beside colliding tags, liars among real nodes, and saturation. Every neighbour learns a reader's salt, so a liar can aim collisions. Each costs the reader a page in full.

## A far copy that lost its place

New jitter made one of three busy copies wait 14.1 s at a round trip of 600 ms. The fault was older, and in the log's turns.
A bid that follows a claim may bear the term before. A copy that has written nothing 3 terms after its bid loses its rank, and that was counted from the term that the bid bore.
So a copy lost its rank 1.2 s after bidding, which is two round trips, and then once more. It now counts from the term in which it bid.

| The longest wait in each world: the worst of them | 600 ms, 41 worlds | 800 ms, 41 worlds | Beside two lossy copies, 30 worlds |
|---|---|---|---|
| Before | 14.1 s | 27.6 | 4.6 |
| **The loss of rank counts from the bid** | 8.8 | 19.8 | 4.6 |
| Rivals also leave a winner one more term to start | 7.5 | 14.0 | 5.4, over the 5 s that are promised |

In 210 fresh worlds at 600 ms, the worst wait was 8.5 s.
