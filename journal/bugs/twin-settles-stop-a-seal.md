# Made-up settles kept a cell from sealing

**Found by** an independent tester (a model) of the rules for [lone items](../lone-items.md). One liar listed settles that cost no allowance. A cell stayed unsealed for minutes, and a retirement had not ended after 310 s.

Its cause, fix, test and cost are those of [the settles that passed the allowance](twin-settles-pass-the-allowance.md).
