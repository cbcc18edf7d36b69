# Testing the log after 0.6.0

An independent tester (a model) checked [the cheaper log](a-cheaper-log.md). It found no fork, no lost entry and no second payment.

## By reading

| Change | Why it is safe |
|---|---|
| No head follows an intent | A count only tells readers what is decided. A *resting* head still counts all but facts. |
| A bid serves readers | They asked before it, and it serves them only if nothing is open. |
| A `Prepare` tells of the vote that it hides | That is a `Peek` just before the promise, counted within one group. So liars and the bridge gain nothing that they lacked with a reader. |
| A start is left out | Both ends join the value before they check the owner's signature, which covers all of it. |
| Each addition is sealed under the same key and nonce | AES-GCM-SIV then shows only which are equal. Nodes do learn an addition's size to 128 bytes, where it was 256. |

## What was run

| Promise | Trial | Result |
|---|---|---|
| Copies agree, and a reader misses nothing | 300 fresh seeds of the storm with appending. 200 of a new one, in which members also lose their power | Held |
| The same | Scripts: two liars cut off the last addition; two disks go back; all 7 members are replaced under two writers | Held |
| Sizes have limits | The longest heads, with no page stored, taken over by a copy that may not append | Held |
| A view key agrees with its wallet | Open intents, in turn and at once, with each home out of reach | Held |
| An id pays once, and no key burns | [`duel.py`](../experiments/two-releases/duel.py), twice: real copies of 0.6.0 and 0.7.0 pay the same ids, with commands killed and nodes frozen, while the network goes to level 2 | 1,784 payments from 9,477 commands, each paid once. Balances and histories agreed, and the audits were sound |
| A wallet that 0.6.0 created works in both releases | The same runs | No command failed, at either level |
| 0.6.0 stops cleanly at a wallet that 0.7.0 created | The same runs | No command failed at level 1. At level 2 each failure said to upgrade |

## Found

- At level 2, 0.6.0 does not stop for good at such a wallet. It works whenever the last head is whole, and pays correctly then. Its watch-only copies fail in the same way, which the docs did not say.
- The [bug of large intents](bugs/tagged-requests-starve-a-busy-copy.md) had lost its running test. It has one again, and its cause is traced.

The other tests that these changes edited are as strict as before.

## Not tried

A rescue from an appended head, a payout beside a real 0.6.0, a switch of real nodes one by one, and more than one machine.
