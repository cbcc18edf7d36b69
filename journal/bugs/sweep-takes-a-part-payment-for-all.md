# A sweep took a part payment for all

**Found by** an independent tester (a model).

**How it showed.** One copy proposed 10 of 1,000 under an id, just as another was asked for all under it. That answered 200 with 10, and 990 stayed.

**Cause.** It took the amount of a proposal, whose word on whether it is for all was not folded yet.

**Fix.** Only a decided amount counts. Otherwise it counts all itself, and the log decides between the two.

**Test.** None forces this race.

**Cost.** None.
