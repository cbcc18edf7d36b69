# A payout exited 3 beside a report with no `code`

**Found by** the authors, who listed it as a limit of 0.7.0.

**Cause.** After it had printed its report, the command noted that in the wallet. A disk that failed just then failed the command.

**Fix.** That is only a notice. The payout then counts as in doubt, which errs towards refusing.

**Test.** None was written: the fault must strike between two steps of one command.
