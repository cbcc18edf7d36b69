# Testing the rescue of plans

An independent tester (a model) had half an hour for four changes: the [rescue of trips](bugs/rescue-pays-a-trip-that-lost.md) with the [coins that a burn spares](bugs/burn-loses-a-plans-other-coins.md),
the wait for [silent members](bugs/rescue-burns-a-spend-of-a-silent-member.md), [restored notes](bugs/restored-journal-lacks-notes.md), and the bound on a payout's change.
No scene paid twice, had a key sign twice, or left copies with different folds.

## Found

- [A rescue omits the ids that another has taken back](bugs/rescue-omits-ids-that-another-took-back.md).
- [A rescue leaves the change of a paid plan beneath a frozen coin](bugs/rescue-leaves-the-change-beneath-a-frozen-coin.md).
- `journal --restore` takes another wallet's journal with no error if that has only notes.
- One file in `notes/` that is not notes, such as the `._x.txt` that macOS leaves on a stick, fails the command before the later files are restored. The error names it.

## What held

| Scene | Kept |
|---|---|
| Two served copies and a desk race to find a burn, and the copies pay one id from the spared coins. The old file is submitted during and after | `desks/faults.rs` |
| A desk is killed as it finds a burn. A new trip spends the spared coins, the old file is submitted again, and three kinds of copy agree | `desks/faults.rs` |
| A rescue of an open trip from a folder or the words, in 15 runs, most of them cut off. The other store rescues, and then the first | Two runs, in `desks/rescues.rs` |
| The program: a cancelled and forgotten plan races its successor at a second desk. `submit` is killed, and old files are repeated. Restored notes lead a killed `rescue --stolen-desk` to every token | No |

The bound on a change was only read. Both writers name each of a payout's existing items at most once in a list, so neither can pass it.

## Not tried

A burn within a plan, or a plan under frozen homes, through the program. A rescue of thousands of coins on a real network, where 16,384 reads at once might lose answers.
