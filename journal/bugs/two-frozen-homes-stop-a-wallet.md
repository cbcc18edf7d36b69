# A wallet with two homes frozen for good can never pay again

**Found by** a reviewer (a model) who compared the promises of 0.4.0 and 0.5.0.

**How it showed.** Every `send` and `sync` says that too few nodes answered, although the coins' own cells work.

**Cause.** The log decides nothing without two of its three homes, and nothing is signed before the log has it.

**Why no fix keeps the promises.** Suppose that a copy which reaches only home A did pay, after any wait. To it, homes B and C that are frozen look the same as B and C beyond a partition, where a second copy is at work.
That copy must go on too, since a wallet works with any one cell stalled. Neither hears of the other. So if both are asked, they pay one id twice from two coins, or sign one coin twice and burn it.
The second copy need not even be running now: B and C alone may have decided its last payment before they froze.

So two sets of cells that each let a wallet pay must share one. More homes only move the line: five would bear two, and write each byte to 35 members in place of 21.

**Fix.** `rescue` sweeps the coins to a new wallet, on the owner's word that no other copy runs. [The decision](../rescue.md) has the options, and what is left.

**Tests.** `crates/wallet/tests/wallet/rescues/mod.rs`, in a town that fails if any key signs twice, and `crates/thistle/tests/commands/rescues.rs` on real nodes.
`with_two_homes_frozen_for_good_a_coin_elsewhere_pays` was expected to fail with a plain payment, and now pays by a rescue.
