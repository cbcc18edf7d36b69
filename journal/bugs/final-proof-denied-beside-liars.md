# A final payment's proof was denied beside liars

**Found by** an independent tester (a model) of fleets with liars.

**How it showed.** With one or two liars and a little loss, `POST /v1/proofs` said of a final payment that the recipient did not have the
money, or that it was not final. `payout --status` and watch-only wallets did the same.

**Cause.** Both reads in `crates/client/src/read.rs` ended on 3 denials. A saved spend is sure of only 3 honest marks, so 4 members may deny it.
The result, `Pending`, was defined as "not known to be saved", and its callers took it for "not saved".

**Fix.** "No" takes 5 denials from one group. `Reading::Pending` is gone: a reading is `Unsaved`, which is ruled out, or `Undecided`.
The short read gives a `Standing`, or an error. In between, a read asks the deniers again, so it usually ends as valid once the mark has
spread. Proofs, claims, payouts, watch-only wallets, the audit and `verify` take undecided as unknown.

Two more denials turned up on the way. The short read counted a burnt key as unmarked, and now says burnt. A proof's check asked for
finality before it read the parents, so a burn just after the settle read as one before it. It now asks again.

**Tests.** `crates/client/tests/scripted/denials.rs`, and `three_honest_marks_are_not_final_until_they_have_spread`, which had expected the wrong
answer. The simulator's `denied-spend` catches three new mutants. Both history checkers now refuse an `unsaved` reading of a saved spend.

**Cost.** A read of a spend with 3 or 4 denials waits, for up to 15 s. With two members down, a spend that only one or two have marked
under a burnt parent is unknown until they return.
