# A scan listed a spend that no disk had

**Found by** an independent tester (a model) of spends.

**How it showed.** A write, a `Scan` and a `Spends` came in one turn, whose write to disk failed. All 7 members listed the spend, and none had it after a restart.

**Cause.** `serve_unsealed` waited for the sync only if the request's address had changed. These requests have no address. Its other replies rest on more than one address too: the roster, an accusation, an escrow.

**Fix.** Every reply of `serve_unsealed` waits for the turn's sync.

**Test.** `a_spend_is_neither_listed_nor_handed_out_before_it_is_on_disk`, in `crates/node/tests/node/scans.rs`.

**Cost.** In a turn that writes, these replies, `Locate` among them, leave one sync later.
