# A complete balance lacked a final payment that three members denied (open in part)

**Found by** an independent tester (a model) of wallets.

**How it showed.** Two members missed a payment, two others fell silent, and a liar denied it. The shop's `sync` exited 0 with nothing.

**Cause.** Any five answers that decided nothing counted as an answer, although the settle could be saved.

**Fix.** A note is unanswered until 5 members deny its settle. The first fix left out payers who burn their key: any five answers still counted then, and once a burn had been seen, so did silence and a stall. That is gone.
Under a burn, the only other answer is that of all 7 members, with fewer than 3 marks among them.

**Tests.** `three_denials_are_no_answer` and `nor_are_they_once_the_payer_has_burnt_its_key`, in `crates/wallet/tests/wallet/verdicts.rs`.

**Cost.** Such a note stays in its inbox, and a sync may wait 30 s for it. A cheat's lone mark leaves a wallet incomplete for 5 minutes beside two silent members.

**What no wallet can tell.** Take two marks under a burn, and a third member that is evicted unheard. The rest then abstain for good. In one world the evicted member had no mark, and the note is junk on a whole network.
In the other it had one, and two liars spoke for the settle and now deny it. Every reply is the same. We call the balance complete, since otherwise any stranger could block it for good by waiting for a lost node.
In the second world nobody can spend or prove the payment, and its note is kept, so it counts as soon as anybody can.

The same holds for a cheat's marks beside two liars that never answer, which look like a final payment beside two members that are cut off. Waiting for good was tried, and the simulator found wallets that were never complete (seeds 60002420 and 60003002).
So a majority's mixed answer under a burn counts again after 5 minutes, or at once for a note beyond the 256 that a wallet keeps. `nor_however_long_that_lasts` shows the wrong answer that this leaves, and is expected to fail.
