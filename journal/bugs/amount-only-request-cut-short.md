# amount-only-request-cut-short

**Found by** an independent tester (a model) of the wallet.

**How it showed.** A request for 125, without its last character, paid 12.

**Cause.** The checksum was written only with a memo or an expiry.

**Fix.** Every request with a field has one.

**Test.** `a_request_with_only_an_amount_is_refused_once_cut_or_altered` in `crates/wallet/src/uri.rs`.

**Cost.** 15 more characters.

**Considered and left.** A request that is cut just before its `?` is a bare address. It names no amount, so nothing is paid unless the payer types one. Refusing `thistle:ADDRESS` would break the QR codes that earlier releases printed.
