# Testing offline signing

An independent tester (a model) did each job of [the manual](../docs/cold-storage.md) with the real program on 7 nodes. It then read the code for ways to pay twice, burn a key, or pay somebody unseen.

## Found and fixed

Each has a test that failed before.

| Fault | Cause | Now |
|---|---|---|
| Two equal payments with different ids were planned before either was submitted. The second `submit` exited 0 and said that it had paid, and had not | A transaction follows from its coins and rows, and not from its id. The desk looked only for the transaction | The signer refuses the second plan, and the desk looks for the ids too |
| A desk key's thief could have a labelled address be his own, at every copy. Customers would then pay him | The log holds the address itself | A wallet with desks gives out only its own |
| He could have a copy with the seed tie true coins to a made-up one, in a payment that never ends | The wallet asked after a coin's parents, and never checked its key or its proof | It makes the signer's check first |
| He could change a row's memo under a copy that pays from its file | Rows are matched by 4 bytes of the memo's hash | That copy compares the memos |

The manual told whoever had a void plan to cancel its id, which closes the id of a payment that is still owed. It also offered the digest for a partial plan, whose rows no second person can foresee.

## What held

- **A storm,** in `crates/wallet/tests/wallet/desks/storm.rs`. Two desks and a copy with the seed plan, submit, resubmit, pay, amend and cancel at once, under income, on 30 nodes with lossy links.
  The signer forgets whatever stands in its way. Nodes crash in pairs, desks return from old disks or none, and every second run stalls a cell. In 44 runs nothing was paid twice, no key signed twice, and every answer of "paid" or "cancelled" was true. Each run had 1 to 7 trips that paid.
- **The row limit.** 200,010 rows took two trips. The first took 13 s to plan, 13 s to sign, and 88 s and 1.5 GB to submit, on 3 cores that the nodes shared. With that plan in its journal, the signer took 0.3 s of CPU for the next.
- **Release 0.6.0.** Its wallet kept its ids and payouts through `desk-key --move`, and its copies then asked for an upgrade. A payment that one had left waiting was made by the desk, and not again once that folder was upgraded.
- **The prompt** signs only on `yes`. **Changed files** are refused: other line ends or encodings, a cut, an added line, base64 and gzip.
- **Real nodes.** `hold.token` proposed 8,000 rows from a supply that `genesis --pay` had paid, and could not pay, plan or amend them afterwards. Two desks submitted them at once, while two nodes and one desk were killed. The balances and the audit agreed.
- `rescue --stolen-desk` moved the whole balance.

## What is left

- A desk that lies can still destroy, as the manual says. Only the digest covers rows that are not on the screen.
- A thief can falsify the books, and so lead an owner to pay somebody again.
- `journal --restore` takes only the notes that are within its plans. A plan that was signed again with other upkeep has the rest only in the old `notes/`.

Not tried: a journal of thousands of plans, and wallets from before 0.5.0.
