# A wallet stayed on a silent gateway while UDP worked

**Found by** an independent tester (a model) of the API, the page and the browser wallet.

**How it showed.** A server had used a gateway for some minutes. The gateways fell silent, and UDP was opened. Its next payment took 150 s.

**Cause.** A silent gateway stays in use until another opens, and the pause between tests of UDP had grown towards 5 minutes.

**Fix.** While a gateway has brought no quorum for 3 s, the next test is at most 5 s away.

**Test.** `a_wallet_whose_gateway_falls_silent_soon_finds_that_udp_works_again` in `crates/tunnel/tests/tunnel.rs`.

**Cost.** Up to 14 small datagrams every 5 s for so long.
