# repeat-after-failed-send-pays-twice

**Found by** an independent tester (a model) of the wallet.

**How it showed.** A `send` that had paid exited 1 because it could not release its id, or was killed between the release and its message. The next repeat paid again.

**Cause.** The id was released before the outcome was printed, and a failed release failed the command.

**Fix.** See [send-all-repeat-pays-again](send-all-repeat-pays-again.md). An outcome that fails the command is written to standard error first, and the record goes only if that write worked. A failed release is a notice.

**Test.** `a_send_is_a_repeat_until_one_of_its_repeats_has_been_heard` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** A kill just after the outcome was printed makes the next equal `send` tell it once more, and pay nothing.
