# A payer's own program can still make a key that binds no memo (open)

**Found by** a model, as an untried lead. A developer (a model) repeated it in a test.

**How it shows.** A payer derives a key of note version 1, pays it, and posts a note with any memo. The wallet credits it with that memo. No program of this release makes such a payment, unless it finishes one that 0.2.0 or earlier had planned.

**What it can do.** The money is really paid, it is credited once, and [the archive gives it one memo on every copy](one-payment-pays-two-invoices.md). Its proof shows no memo. Whoever holds that proof can choose the memo until the recipient has synced, which harms only the payer who chose the version.

**Why no fix is possible.** A plan that 0.2.0 stored may be signed, written and posted at any later time. Its transaction and its note are then, byte for byte, what the cheat can send, and neither has a date. Refusing the note loses that honest payment, and dropping the memo leaves its invoice unpaid.

**Not built.** A wallet whose seed was made by this release has no such old payer, and could drop the memo. Nothing in a seed says when it was made, so restored copies would differ, and wallets from before would gain nothing.

**Test.** `a_new_payment_cannot_choose_a_key_that_binds_no_memo`, in `crates/wallet/tests/wallet/ending_notes.rs`, is expected to fail.
