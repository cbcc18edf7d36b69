# One small stall can freeze every coin of a wallet (open)

**Found by** an independent tester (a model) that recorded clients under faults.

**How it shows.** With an eighth of the space stalled, 2 of 30 wallets could spend none of their 12 coins. Each had them from one transaction.

**Cause.** A spend needs a certificate of its parent's *present* group, so a coin needs its payer's cell as well as its own.

**Not tried.** An older group's certificate would let former members forge a parent. A recipient could spend each coin to itself at once, which doubles the spends and needs the seed online.

**Test.** None of ours shows it yet.
