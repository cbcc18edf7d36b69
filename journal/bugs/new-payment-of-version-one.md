# A payer's own program can still make a key that binds no memo (fixed for new seeds; a limit for older ones)

**Found by** a model, as an untried lead. A developer (a model) repeated it in a test.

**How it shows.** A payer derives a key of note version 1, pays it, and posts a note with any memo. The wallet credits it with that memo. No program of this release makes such a payment, unless it finishes one that 0.2.0 or earlier had planned.

**What it can do.** The money is really paid, it is credited once, and [the archive gives it one memo on every copy](one-payment-pays-two-invoices.md). Its proof shows no memo. Whoever holds that proof can choose the memo until the recipient has synced, which harms only the payer who chose the version.

**Why no fix is possible for a seed from before 0.5.0.** A plan that 0.2.0 stored may be signed, written and posted at any later time. Its transaction and its note are then, byte for byte, what the cheat can send, and neither has a date. Refusing the note loses that honest payment, and dropping the memo leaves its invoice unpaid.

**Checked** by an independent reviewer (a model), and it holds. One step is weaker than it reads: after the upgrade only this release can post such a note, and it could add a signature of the memo. But the key is fixed by
the stored plan, and another plan might burn the payer's coins, so a cheat could sign two memos as well as send two. A cut-off in the recipient's log fails too. A note that 0.2.0 exported can be imported at any time, and one in a stalled inbox turns up when that reopens.

**Fix.** A seed made by 0.5.0 or later shows that it is new, on every copy. No honest payer can have planned such a payment to it, so it is credited with no memo.

**Test.** `a_key_that_binds_no_memo_pays_a_new_seed_with_none`, in `crates/wallet/tests/wallet/ending_notes.rs`. `an_old_seed_gives_such_a_key_one_memo_on_every_copy` pins the limit.
