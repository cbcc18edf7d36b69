# read-token-blocks-every-payout

**Found by** an independent tester (a model).

**How it showed.** The read token began requests to `/v1/payouts` and sent no bodies. Every payout of the full token got 503.

**Cause.** All tokens shared 8 places, and took one before the body showed its mode.

**Fix.** Each token has [its own room](../rights-of-tokens.md) for payouts, batches and exports. A file's mode is checked before its body is read.

**Test.** `lesser_tokens_whose_bodies_never_come_keep_no_payout_or_batch_waiting` in `lab/thistle-lab/tests/shop/rights.rs`.

**Cost.** The read and hold tokens have one payout under way at a time, and a limited token two.
