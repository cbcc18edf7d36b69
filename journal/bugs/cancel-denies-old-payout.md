# `cancel` said that a payout of 0.1.0 or 0.2.0 had not paid

**Found by** an independent tester (a model) of upgrades.

**How it showed.** After the upgrade, `cancel 2027-03` exited 0 with "has not paid", and the API answered `paid: false`, although an earlier release had paid every row of that payout.
If that release had been killed with a batch waiting, `cancel` at another copy said that no run would pay, and the first folder's next `sync` paid.

**Cause.** The cancel found batches only through the register, which those releases did not keep. The one guard was in the command, and needed a batch that waited in its own folder.

**Fix.** The wallet also gathers the unbooked batches that have paid or that wait in this copy (`order/unbooked.rs`). Their ids hold a digest of the name and all the rows, so a file that is
all there confirms or refutes the name. Its batches then count like booked ones. If some are missing, the cancel stops the id alone, and answers `MayBeOldPayout`. The command's own guard is gone.
At first [a paid file of the name hid that doubt](cancel-says-all-else-is-stopped.md).

**Left open in 0.4.0.** A batch that waits on another folder's disk has left nothing on the network. One that paid and was not archived has left amounts, and an id that cannot be derived without the rows.
No copy can find either from the name, and the old order looks at no name before it pays. The command's answer says so, and the changelog has the step. The API's and the library's "not paid" cannot say it:
to fail instead, every cancel of every wallet would have to fail.

**The rest of the fix.** Such a batch does show in one place: its coins. Before it answers, a cancel in a wallet of an earlier release now has the log say of each coin that it is spent or free.
A free coin kills the batch that waits elsewhere. A spent one brings its rows, or a payment with no payee, beside which the cancel fails. Wallets with new seeds skip this.

**Tests.** `a_cancel_at_another_copy_stops_the_batch_that_0_2_0_left_waiting` and `a_cancel_by_name_stops_a_payout_of_0_2_0_that_waits` in `crates/thistle/tests/commands/upgrade.rs`, on what 0.2.0 really left,
and those of payouts with no booking in `payouts.rs` and `old_wallets/payouts.rs` of `crates/wallet/tests/wallet`.

**Cost.** Each cancel reads the unbooked rows, and in an old wallet that has not synced in this run it also lists the inboxes. An old payout that stays paid in part keeps the doubt alive, and so does a finished one of 500, 1,000, ... rows,
which looks the same. A cancel then fails, although the id is stopped. An exception for this copy's own orders [was wrong](cancel-takes-old-payout-for-a-payment.md).

**Not chosen.** Ending the doubt once the payout's first missing batch is cancelled. A repeat of a cancel that had said "too late" would then say "not paid".

**Beside it.** `sync` advised "Repeat that `send`" for a dead batch of one row. It now names `payout`.
