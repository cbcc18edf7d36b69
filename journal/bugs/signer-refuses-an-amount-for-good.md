# A signer refused an amount for good

**Found by** an independent tester (a model) of the fixes.

**How it showed.** After one stray `send` at an offline signer, it refused every later plan with that address and amount, even once the advised id was paid. No release had this.

**Cause.** The guard against [that send paying too](send-at-the-signer-pays-again-online.md) minded its record for ever.

**Fix.** It passes over a send whose id the journal has signed.

**Test.** `a_send_at_a_signer_with_no_network_is_not_paid_beside_a_trip`.

**Cost.** None.
