# Testing income that is put in order afterwards

An independent tester (a model) checked [that change](income-afterwards.md) and [the cheaper opening](a-short-visit.md) against the promises. None of these bugs was released.

| Found | Cause | Test in `crates/wallet/tests/wallet/` |
|---|---|---|
| A complete 10,200, where the wallet never had over 10,000 | The server took its payment for unpaid until it heard the settle. The payee knew sooner, and paid back during a slow listing | `nor_do_late_settles_make_one_too_high` |
| A complete 9,300, where it never had under 10,000 | A note that was pushed late was taken for new | `late_pushes_make_no_balance_too_low` |
| After `send` exited 0, a view key had no receipt | `send` left without an answer to its last head, which was lost | `a_command_logs_it_although_its_last_head_is_lost` |
| The same after a browser's tab was closed within a minute of paying. Found by reading | It put off `Ended`, and has no closing in which to log it | `a_tab_logs_it_at_once` |

The last two gave no wrong answer, but 0.6.0 allowed them only for a payer that was killed or cut off as it paid. So `send` takes that round trip again, and a tab that head.

## The fix for the sums

A payment may be final from its proposal on, since another copy can finish it. So any new note that is heard after a proposal, and before the listing ends, spoils the round.
That alone would leave a busy server incomplete. After 5 spoilt rounds, or 0.8 s of them, it holds new payments back for one listing.

A shop's payments in virtual time at 80 ms, while it and a view key were asked for their balance without a pause. One run each, and all 20 answers of each were complete and right.

| Chains, each of up to one payment a second each way | p50, ms | p90 | p99 |
|---|---|---|---|
| 10 | 241 | 245 | 251 |
| 40 | 244 | 251 | 293 |
| 150 | 247 | 322 | 463 |

A server with hundreds of addresses and dense trade has long listings, and can hold payments back about half of the time. Release 0.6.0 had each wait for one.

## What held

- Six real servers shared a wallet made by 0.6.0: a payer, a standby and a view key of each release, on 8 nodes. Each payer traded for 15 s in four chains.
  All 499 balances were complete and right, a sample of ids had receipts everywhere, and repeats paid nothing.
  After the fixes, so were 490 on nodes of 0.6.0, and 600 on new nodes while two at a time were paused for 2.5 s.
- The intent's sum needs no new format: 0.6.0 reads one flag of that list, and nothing after it.
- A folder was deleted right after `sync` and `send`, and restored by the other release. Nothing was lost or paid twice.
- A wallet that is open briefly counts and spends a note in its spare. The words end a payment whose `Ended` was put off and lost.
- The tests that the author changed are as strict. That of many addresses now demands 3 round trips, not 5.

Not tried: killed nodes or slow links beside the real servers, a real browser, and the rush on real nodes after the fix.
