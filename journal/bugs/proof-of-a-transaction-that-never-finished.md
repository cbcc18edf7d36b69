# A proof was final for a transaction that never finished

**Found by** an independent tester (a model) of clients' records.

**How it showed.** `check-proof` called final a payment of five times the supply. The forger saved one input of a transaction whose other input did not exist, paid the same key one unit in another, and spent that unit.

**Cause.** The check took any saved spend of the paid key for the payment's settle, and then read no further parent.

**Fix.** That spend's marks must name the proven transaction as its parent. Marks that name none are from before 0.3.0 or of a genesis coin, and then the spend's own input must be the proven output. Otherwise the payment is not final, and all its parents are read.

**Test.** `a_spend_of_another_coin_at_the_paid_key_makes_no_proof_final`, in `crates/wallet/tests/wallet/false_proofs.rs`.

**Cost.** One more round trip to check a final payment, and two for one that was settled before 0.3.0.
