# One gate for every payment

**The problem.** Release 0.7.0 had three ways to pay: orders, payouts and signed plans. Each checked its own conditions once, and the log then repeated the entry until it was decided, however long that took.
Testers showed thirteen ways in which a request was paid twice, a cancelled plan was paid, or money went into a listed cell.

**The rule.** The log asks one check whenever it is about to propose an `Intent`, a `Signed` or a `Change`. [The manual](../docs/wallet.md#the-gate) lists what it requires.

## Options

| Option | Verdict |
|---|---|
| A patch for each find | Each would have been one more "take it back if…", beside the two that there were. None covers an entry that has lost its turn |
| New rules in the fold | Copies of 0.7.0 would count other records, so it needs a fence. And the log has no clocks, tokens or lists of stalls |
| **A check by the leader, at each proposal** | Built. No record changes, and no copy can disagree. The two `give_way_to…` and the plans' own lists of checks are gone |

The first two were only reasoned about.

## Where the design on paper was wrong

- **It had the check look through this copy's undecided entries,** as if they had counted. Some are then withdrawn, so an order would be refused for a twin that never paid. The check now has a third answer, *wait*, and judges only what is folded.
- **It re-read the history for a payout's opening.** A *lookout* that sees each decided transaction is simpler. It only says "judge again", so the guard stays the one place with those rules.
  Judging again after any payment at all would starve a payout in a busy wallet.
- **It missed the idle leader.** A server that holds the turn through an outage takes an order just before its link returns, and the first head gets through with the old list. So a client notes that it was lost, and the gate passes nothing until a group has answered.
  A limit on the list's age would have cost every idle wallet a round trip.
- **A cancel cannot wait for the next check,** since the head is being resent. It withdraws the record at once.
- **It put the gate in the dispatcher.** It lies in `context`, beside the only code that can make an entry.

## What the compiler holds

The wallet's log takes only a type that `context` alone can make. Every other part appends a `Plain`, which has no variant for the three records, or hands the gate a `Draft`.
Two things stay outside. A rescue has no log. The import records what a release up to 0.4.0 had decided, and may have signed.

## Plans

Version 2 of the file adds the id's life, the expiry, `x-counted`, `unless_twin` and whether the amount is *all*. It is written only if one is set, so an ordinary plan still suits a signer of 0.7.0.
A file of version 1 belongs to the first life, and so pays once or is void. The additions are under the seal and not in the plan's name, so a plan that is made again has the same signatures.

*Void* tells its user to have the signer forget the plan, after which its coins sign again. So `submit` first logs the refusal or the stored cancel. A stall ends, so it voids nothing.

## Evidence

`crates/wallet/tests/wallet/gate/storm.rs` cuts off each way of paying at a random moment, while a cancel, a refusal, a rival, an expiry, an approval or a stall happens. Its model is a table of five lines.
On 0.7.0, without the proposals that it has no call for, 24 of 94 payments in six seeds were made although the model forbade them. Now none is, in twelve seeds. `THISTLE_GATE_SEEDS=0..100` runs more.

With cuts at evenly random times, the storm seldom caught an entry between its check and its head. So three cuts in four now wait for the next head.
There are 24 mutants. One first survived because its test's entry was so large that storing it brought the list.

## Cost

No round trip and no byte for an ordinary payment: the tests that count round trips are unchanged. The check reads about five rows of the store for each order.
A withdrawn payment is drafted again, which takes about three round trips.

## What is left

- A head that has been sent can be decided after a listing or an expiry. No check at the sender can prevent that.
- Copies of 0.7.0 have no gate.
- [A held proposal blocks a `send`](bugs/proposal-blocks-a-request.md) of a request that it has. That is a rule of the fold.
