# A proof was final for an output that could never be spent

**Found by** a tester (a model), as a lead, and shown on the virtual network.

**How it showed.** One transaction paid a key 99 and 1. The key spent the 1, and so can never spend the 99. The proof of the 99 was called final. It takes the recipient's key, and a program other than the wallet.

**Cause.** The check asked only which transaction the mark of the key's spend names, and both outputs have the same one.

**Fix.** If the transaction pays the key more than once, the saved spend's first input must be the proved output. Otherwise the proof is not final.

**Test.** `of_two_outputs_to_one_key_only_the_one_that_was_spent_is_final`, in `crates/wallet/tests/wallet/false_proofs.rs`.

**Cost.** One more read for such a proof. It is never final if the coin was spent as a later input, which no settle does.
