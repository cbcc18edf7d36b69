# A write was refused on three like reasons

**Found by** reading `crates/client/src/tally.rs` against the manual.

**How it showed.** It was not seen in use. Five lasting refusals of any kinds ended a write, with the reason that three gave. Two of those
could be liars, so one member that lagged could choose the reason.

**Fix.** Five must give the same reason. The three reasons for a parent that is not saved count as one, since honest members differ on them.

**Test.** `a_refusal_takes_five_like_reasons`.

**Cost.** While honest members disagree on the reason, the outcome is unknown.
