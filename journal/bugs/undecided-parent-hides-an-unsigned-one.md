# An undecided parent kept a wallet incomplete, although another was never signed

**Found by** a model, as an untried lead. A developer (a model) repeated it in a test.

**How it showed.** A note named two inputs. The first had one mark beside two silent members, and the second had no spend. The note stayed in `unknown_notes`.

**Cause.** An attempt needed every parent decided before it said "unpaid".

**Fix.** One parent that is ruled out is enough, since the payment needs them all.

**Test.** `an_undecided_parent_beside_an_unsigned_one_leaves_a_wallet_complete`, in `crates/wallet/tests/wallet/troubling_notes.rs`.

**Cost.** None. The reading still waits out the undecided parent, so a sync is complete and a look of 5 s is not. A note whose only doubtful parent is undecided has [a fix of its own](undecided-junk-stops-a-shop.md).
