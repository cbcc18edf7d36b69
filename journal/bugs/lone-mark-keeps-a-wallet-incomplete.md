# A lone mark beside silent members keeps a wallet incomplete

[Open again](undecided-note-keeps-a-wallet-incomplete.md) since 0.6.0, because this fix gave wrong answers.

Fixed in 0.5.0. The replies still cannot be told apart, but `complete` no longer depends on them: it counts what honest payers have reported, and a payer that burns its key is none.
The note is contested, and the log keeps it. `a_lone_mark_on_a_settle_leaves_a_wallet_complete` is the test. The rest is the account of 0.4.0.

**Found by** the simulator: seed 138, check `balance`, once [denials took a majority](final-proof-denied-beside-liars.md).

**How it shows.** A payer burns its key when one honest member has marked the recipient's settle. The mark cannot spread, and no other
member can mark. Two members stay silent on reads, and answer pings, so they keep their seats. The settle then has 1 mark and 4 denials for as
long as that lasts. The wallet counts the note in `unknown_notes`, and its balance is right but never `complete`. Other money is not affected.

**Why no fix is possible.** A reader sees the very same replies when the settle is saved: the marker and the two silent members are its three honest
acknowledgers, and two of the four deniers are liars who signed for it. Safety must hold under any number of crashes, so "not final" would be a wrong answer there.
Before the fix the wallet gave that answer.

**The oracle** asked for `complete` in every seed, which only the wrong answer could give. It now lets a wallet be incomplete if all that its sync leaves is
unknown notes, and no more of them than there are such settles. It counts those from the nodes' own records: the payer's key is burnt, 1 to `f` honest members
have the mark, and with the group's liars they are more than `f`. The amounts must be exact, as before.

The group may also be an earlier one that gave the mark, since its members' word outlives them: seeds 9011124 and 9016506, where the marker had left
and a silent liar could second it. A member that has retired excuses nothing, and nor does a mark of which no copy or word is left. `only_a_lone_mark_that_an_unheard_member_could_second_is_undecidable` holds the rule to that.

A lone mark on a *parent* [is fixed](undecided-junk-stops-a-shop.md), since the paid key then has a plain answer.

**What it no longer holds up.** Invoices with other memos [are answered](waiting-notes-make-invoices-unknown.md), once the copy has been up to date since its restore.

Seed 9734686 looked the same, and had [another cause](missed-view-leaves-a-spend-undecided.md).
