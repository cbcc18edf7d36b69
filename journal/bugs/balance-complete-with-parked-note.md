# A complete balance lacked a paid note that was parked

**Found by** an independent tester (a model) of the wallet's commands.

**How it showed.** A sync met a note before its payer had paid. After the payment, `balance` said 0 and complete.

**Cause.** A look took any parked note for known, and asked after none.

**Fix.** A look reads the payer's spends for every listed, parked and dormant note, and writes nothing. It is not complete if one is paid or gets no answer. An unpaid note, listed or not, leaves it complete.

**Test.** `a_look_asks_after_parked_and_dormant_notes` and `an_empty_promise_leaves_a_balance_complete`, in `crates/wallet/tests/wallet/completeness.rs`.

**Cost.** One read for each such note, at each `balance`.
