# Testing stalled cells, kept cells and draws after 0.6.0

An independent tester (a model) tried [repeated settles](stalled-cells-repeat-settles.md) and three fixes of the node. It found no way to pay twice, make money or deny a saved spend.

## What broke

| Find | Outcome |
|---|---|
| A draw with one or two marks and four honest holders blocked its join for ever, beside two silent members | [Fixed](bugs/restarts-lose-a-ticket.md) |
| Two silent or refusing liars among a cell's four survivors hold up the evictions, so the coins that it paid stay frozen. The earlier tests' liars began only after the evictions | A stated limit. Five of the seven are then faulty, and two honest words cannot be told from two lies |

## What held

- **Real processes:** 20 nodes, 2 liars, and a quarter of the space stalled. Four wallets had 3,300 coins, and each synced and paid from two folders at once. Frozen coins fell from 2,425 to 814. Each id paid once, both folders and a restore agreed in the end, and the audit was sound. The first syncs, just before the evictions, freed nothing, and one sync beside its busy copy had to be repeated.
- **The checks** `dead-cell`, `savers`, `savers-liars`, `savers-stalls-liars` and `copies-one-home` had no violation. `town-stall` broke no rule but its coverage: its served payouts paid no row, on an overloaded machine.
  That follows from its load, which kills servers without waiting for them. Three runs on a part of one core broke no rule, and served 180, 96 and 72 rows. In the last two, 80 of 105 served payouts met a server that was down or killed,
  8 met a cancel, and 17 paid. None failed in another way. The slower the machine, the fewer end between two kills.
- **A half-marked settle:** three members were cut off for 90 s, and the payer spent its output and burnt the key. When they returned beside two liars, the settle read as saved.
- **A clean stop** stores a lone witness. It now has a test.

## The exception to promise 4

The oracle and the history checkers stay strict. To grant it they would have to let a quorum deny a settle that a spend rests on, which is the fault that they exist to find.
So a run that reaches it fails, and needs reading by hand. `an_unsaved_settle_that_has_passed_a_child_is_saved_when_its_cell_reopens` holds the exception to its bound. Promise 4 now links to it.

## What a displaced node keeps

In a model of a network that only grows, a founder had been in a median of 119 groups after 100 joins, and 271 after 1,000, over 21 seeds. So its list of groups grows with the logarithm of the network, at about 100 bytes each.
By reading, it keeps the records that it had and copies no more. So joins free no room on old nodes until a member of each group goes. We measured no disk.

## The changed tests

| Test | Verdict |
|---|---|
| `listed_stalls.rs` | As strict. Two now require a coin to be spendable, and one keeps the old case by silencing the cell |
| `members_that_were_displaced_…` | As strict. It times the release in place of the drop, and still opens the draw after a drop |
| `await_drop`, `mark_alone`, `draw_that_needs`, `orphan-is-passed-over` | As strict. Their mutants, with those of the new scripts, are all caught: 18 of 18 |
| The tap ignores a state that names no group | Sound. No client counts one, and `repeat-counts-for-clients` is caught |
| `stalled-parent` | Its first set-up asked for a settle to pass on one honest word, which would be unsafe. It passed 60 new seeds. A node's test now has liars from the start |
| `a_payment_frees_and_spends_them_beside_two_liars` | It had lost two of its four tactics. They are back |
