# A complete balance lacked a note that had had no answer

**Found by** an independent tester (a model) of the wallet's commands.

**How it showed.** A sync left a note unknown. The next `balance` said complete, without the final payment.

**Cause.** Only the run that met the silence knew of it.

**Fix.** That of [the parked note](balance-complete-with-parked-note.md): no run needs to remember.

**Test.** `a_note_that_had_no_answer_in_an_earlier_run_is_asked_after`, in `crates/wallet/tests/wallet/completeness.rs`.

**Cost.** The same.
