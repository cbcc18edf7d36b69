# Testing the wallet's answers after 0.6.0

An independent tester (a model) tried `rescue`, `x-counted` and orders in a stall. The machine was overloaded, so no time was judged.

## What broke

| Find | Outcome |
|---|---|
| The words missed all that a wallet had only collected. | [Fixed](rescue.md#a-false-all-clear). |
| A dropped order was paid once the homes returned, and a returned log could stop a rescue for good. | [Fixed](bugs/rescue-meets-homes-that-return.md). |
| An older folder pays an id that another copy has paid with unknown income. | [Open](bugs/older-folder-rescues-a-lost-payment.md). |

## What held

- **A partition of 55 s,** 6 against 6 real nodes, four times. Nine wallets sent 2,027 payment requests, with twins and cancels. None got 422 `stalled`, and the checker found no second payment and no false cancel.
  This is weak evidence for the fix: two of these loads were also run on 0.6.0, which gave only 0 and 2 such refusals. The checker's one complaint was its own, since it decoded 0.6.0's cursors. Followed by `next`, one run's 775 pages had no gap.
- **`x-counted`,** on real nodes, with two new copies and one of 0.6.0, racing and in turn. The first half came from either release or a friend, and in some cases the rest was paid under another id. No invoice was overpaid.
  The copy of 0.6.0 refuses the rest, which also ends the others' attempts at that moment.
- **`rescue`,** on the virtual network: an old seed, and an old backup with 2,000 coins that was killed midway.

## The guards of `rescue`

Each was removed in turn. A test failed without: the check that a rescue is needed, those of its own and of an unreachable address, the folder's retirement, `may_finish`, the mark of an outdated head,
the coins that another's spend names, the settles before change is taken, the adoption of a sweep, and the derived entropy. The tests of an unreachable address and of the entropy are new.

Four guards can go unnoticed by the 18 quick tests: that an intent's coins have signed no other, that no other spend names them, that a coin which has signed is not swept, and `would_pass`.
In these scenes the first three lie behind the mark of an outdated head, or the named coins. Four more were not tried to the end: a sweep's `log_use`, the flush before signing, unread pages, and a coin that an old release may have bound.

## Changed tests

| Test | Verdict |
|---|---|
| `commands/rescues.rs` | Eased: its `cancel` hid the first find. It is removed. |
| `listed_stalls.rs` | Eased: payers with a frozen coin had lost their ids. They have them again, and must wait and then cancel truly. |
| `outages.rs` | As strict. The refusal is still checked with no id, and an order with one must now pay. |
| `dates.rs` | As strict for the new rule: a payer still cannot date a payment outside the wallet's absence. |
| `Holder::balance`, the simulator, `busy_copies.rs`, the two merged twins | Sound. The lost check was of a field that is gone. Answers of syncs and looks are checked as before, and the twins' checks moved to the tests that remain. |
