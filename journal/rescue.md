# Leaving a wallet whose log is frozen

With [two homes frozen](bugs/two-frozen-homes-stop-a-wallet.md), no rule lets a wallet pay and keeps the promises. The owner can know what no copy can: that no other runs.
That still leaves the past. A dead copy may have signed, and the last home may be behind, since a leader needs only the other two. It may also be ahead, with an intent that lost.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Run the log on with a quorum of one home | Restores and kills would need no new code. But the folder is often ahead of that home, and has only a digest of the entries that the home lacks. All three may be frozen too. |
| Sweep 16 coins in each transaction | One silent or spent coin ties up the others. And two folders that know different coins would sign different transactions. |
| **One transaction for each coin, derived from the coin and the new address** | Any folder signs the same one, so a kill followed by a restore is safe even if the first spend reached nobody who answers. It costs a spend and a note for each coin, and the new wallet merges them. |

The list of stalled cells can still change the output's counter. A folder that finds a spend tries all 16 counters, and takes over the one that matches.

## Open intents

| Option | Why not, or why |
|---|---|
| Sweep their coins on a majority's read | The frozen homes may have decided the intent, and a copy may have signed it. |
| Leave their coins | A server that is paying when the homes freeze proposes into the last home. With one large coin, that would strand the whole wallet. |
| Finish them | Built first. It is what any leader does that hears that home. But [it paid what had lost](bugs/older-folder-rescues-a-lost-payment.md) to a cancel, or to a payment with unknown coins. |
| **Finish those that a coin has signed, and sweep the others' coins once all members deny a spend** | It pays nothing that lost. |

Finishing them all, as the first plan had it, is wrong in two ways, and each has a case in `an_intent_that_has_lost_is_never_signed`. The intent's coin may have signed the winner, and would burn. Or the winner paid the same id with another coin, and the id would pay twice.
So every key is read first, and any spend that the books lack marks the store as outdated for good.
A desk's trips were at first finished all the same, and [paid twice](bugs/rescue-pays-a-trip-that-lost.md).

## Why the folder is given up

It has folded entries that may never have been decided. If the homes return, their log may contradict it, or hold another intent for a coin that it is sweeping. So it never leads or reads by quorum again.
The words still restore the wallet then, and the swept coins show as `lost`.

## A false all-clear

On real nodes, a rescue from the words once found no coin at all, and exited 0. A sync that only collects writes its last head to two homes, and here both had frozen.
A folder that began from the words now always reports `lacks_records`, and exits 1. `words_that_lead_to_no_coin_do_not_call_the_rescue_whole` has the case.
The same held for all the income of a server that only collects. [The third home is now kept current](the-third-home.md).

## Unknown is not nothing

Testers of 0.7.0 found five rescues whose report took what it could not see for nothing. Each part had its own idea of a coin: one chose what to sweep, and two summed what was left.
Now `survey/shares.rs` gives each coin one share, for both. A report is whole only if no coin has a share, no transaction is open, and nothing is hidden.
`crates/wallet/tests/wallet/rescues/storm.rs` checks reports against the reopened network, after random histories at two copies.
In one of 106 further seeds, 15 of 40 nodes were lost, and only 17 of the rest listed a stalled home after two minutes. The rescue failed as it must beside a silent home, which the storm now allows for. The list was not looked into.

A folder that cannot read a page of the log now goes on with what came before it, and `lacks_records`. An unchecked coin of an old seed gets the look at its slot that it lacked.

## What is left

- A false word can burn coins. So can a spend that a dead copy left only with liars.
- [A last home that is behind](bugs/rescue-trusts-a-home-that-was-stalled.md) is trusted if only a copy of 0.7.0 has passed it by.
- What follows an unread page is not used, though the head may have it.
- The API and the page have no rescue, since it wants every server stopped. A browser's wallet is rescued from its words.
