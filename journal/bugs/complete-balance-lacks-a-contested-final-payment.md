# A complete balance lacked a final payment that three members denied

**Found by** an independent tester (a model) of wallets.

**How it showed.** Two members missed a payment, two others fell silent, and a liar denied it. The shop's `sync` exited 0 with nothing.

**Cause.** Any five answers that decided nothing counted as an answer, although the settle could be saved.

**Fix.** Without a burn, a note is unanswered until 5 members deny its settle.

**Test.** `three_denials_are_no_answer`, in `crates/wallet/tests/wallet/verdicts.rs`.

**Cost.** Such a note stays in its inbox, and each sync waits 30 s for it.

**What is left.** Under a burn, any five answers still count. Otherwise one lone mark beside two silent members would keep a wallet incomplete for good. So with these three faults, and a payer who burns its key after paying, the note is kept but the balance is complete without it. `nor_are_they_once_the_payer_has_burnt_its_key`, in the same file, shows that and is expected to fail.
