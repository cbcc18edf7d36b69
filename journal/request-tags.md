# Tags for requests: an attempt that failed

A request is only its address, amount and memo. So [a second one is taken for the first](bugs/equal-requests-are-one.md), and [the rest of an invoice for its first half](bugs/rest-of-an-invoice-is-called-paid.md).
Any fix must let wallets of 0.5.0 pay a new request, and must keep a copy of 0.5.0 and an upgraded one from both paying it.

| Option | Result |
|---|---|
| An ending on the memo | It changes what the recipient wrote, and a shop's copy of 0.5.0 would match no invoice. |
| The request's date, so that older payments do not count | A payer whose clock is behind pays twice. |
| The sum that the shop has had | Two friends split a bill. One has paid, and the other pays the rest under an id of her own. Her wallet takes that for the sum, and pays again. |
| The first request keeps the old id, and only later ones get another | The id then depends on the log, so neither the library nor a read token can give it. |
| A tag in an `x-` field, which extends the id | Built, and undone before any release. |

**What was built.** A tag was a random serial, or for a rest the names of the equal parts. Release 0.5.0 ignores it, and derives the *plain* id. A payment under that counted for every tag.
In the other direction, a record ahead of the intent took the plain id. With `send` at both releases, nothing was paid twice.

**Why it failed.** One request had two ids, and only paying at an upgraded copy related them. An independent tester (a model) of the fixes to wallets ran servers of both releases side by side:

- [A standby of 0.5.0 paid a request twice](bugs/standby-of-0.5.0-pays-a-request-twice.md).
- [A cancel missed what 0.5.0 had begun](bugs/cancel-misses-a-request-begun-by-0.5.0.md).
- [A payout paid what 0.5.0 had sent](bugs/payout-pays-a-request-that-0.5.0-sent.md).
- [After a kill, unpaid requests were called paid](bugs/unpaid-requests-are-called-paid-after-a-kill.md).

The extra records also [made busy copies wait longer](bugs/tagged-requests-starve-a-busy-copy.md).

The first fault lies in what 0.5.0 does with an id that it does not know, so no later release can mend it. The two old bugs only refuse a payment, which an id of the payer's own then makes.
So requests, their text and their ids are as before, and those bugs are open again.

**What a later attempt must keep.** While a copy may run 0.5.0, a request's id is the one that 0.5.0 derives. `a_request_has_the_id_that_0_5_0_derives` in `crates/thistle/tests/commands/one_rule.rs` pins that.

**Changing the terms instead.** So only another address, amount or memo makes another request. These were weighed, and not built:

| The maker changes | Why not |
|---|---|
| The amount, by one unit | An invoice's `uri` promises to ask only for what is owed. One unit less leaves it underpaid. |
| The memo, always or only for a repeat | Recipients credit payments by their exact memos. A payment that is final and never credited is worse than a refusal. |
| The address | A wallet has 1,000, and reads the inboxes of each for ever. A new one needs the seed and the network, and a request needs neither. |
