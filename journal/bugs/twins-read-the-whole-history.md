# A look for twins reads the whole history

**Open.**

**Found by** an independent reviewer (a model), by reading. It was not timed, and has no test yet.

**How it would show.** A token that may only read calls `GET /v1/twins` again and again, without `since` or with a key that the copy does not have. On a wallet with a long history, payments wait behind those calls.
Nothing is lost or paid twice.

**Cause.** `Orders::twins` in `crates/wallet/src/orders/twins.rs` reads every entry after `since` on the wallet's thread, with no limit. A payment with `unless_twin` does that once for each recipient.

**Why a limit alone is no fix.** A look that is cut short must refuse, as it cannot say that there is no twin. But the page's `since` is the newest payment that it has seen sent, and receipts do not always move it.
A page that stays open while a shop takes thousands of payments, or a form that was touched long ago, would then be refused in ordinary use.

**What would fix it.** An index of sent payments by amount and memo, or a look in one pass that lets other work run between its reads.

**Until then,** give tokens only to callers that you trust, and send a recent `since`.
