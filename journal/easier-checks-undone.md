# The easier checks of 0.7.0

A reader of the history (a model) listed ten checks that were easier at 0.7.0 than at 0.6.0. This is what became of them.

| Check | Now |
|---|---|
| The oracle excused a wallet that stays incomplete beside a liar's bare word, or a removed copy | Both excuses are deleted. A seed that shows [the bug](bugs/undecided-note-keeps-a-wallet-incomplete.md) fails |
| Both history checkers took the lab's word that an audit's unread cell was stalled | Each also works it out from the faults and positions in the history. A wiped node counts as lost even if it recovered, so this is a necessary condition, beside the lab's word |
| The town's treasurers always passed `--again` | They pass it only after the guard has refused, and give each finished payout once more under a wrong id, which must pay nothing. No rule says yet that a refusal was needless |
| The lab's excuses for frozen coins, late burns, evictions and repairs beside stalls | Unchanged. They still rest on the lab's own picture of the fleet |
| Busy copies are allowed 10 s, where the promise is 5 | Unchanged, until [that bug](bugs/tagged-requests-starve-a-busy-copy.md) is fixed. One test of it is expected to fail |
| `switch-0.6.0`, `was_up_to_date`, three narrowed tests, and the operators' help | Unchanged |

## `partition`'s unread key

A late settle was never read back, once, on an overloaded machine. The lab collected late keys by watching each thread's own host. A busy host hands its recipients' settles to deputies,
whose operations reach the history but did not reach that list. The lab now watches them too. This was found by reading, and fits the overload. The failure was not brought about again, and has no test.
