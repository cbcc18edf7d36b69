# api-passes-a-proof-that-is-not-final

**Found by** comparing the documents: the promises pass a proof only for a final payment, but the API's answer had a field `final`.

**How it showed.** For a payment that was saved and not settled, the API answered 200 with `"final":false`. The command failed.

**Cause.** Each front end judged the wallet's answer by itself.

**Fix.** The API answers 503, since the payment may yet become final. `final` stays in the answer, and is always true.

**Test.** `a_server_passes_no_proof_of_a_payment_that_is_not_final` in `crates/thistle/tests/commands/upgrade.rs`.

**Cost.** None.
