# proof-of-paid-payment-is-404-at-other-copy

**Found by** an independent tester (a model) of the record of clients' requests.

**How it showed.** A second server, or a watch-only one, denied the proof of a payment that had been answered 200.

**Cause, fix, test and cost** are those of [standby-denies-proof](standby-denies-proof.md).
