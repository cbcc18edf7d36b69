# Telling equal requests apart

A request was only its address, amount and memo. So [a second one was taken for the first](bugs/equal-requests-are-one.md), and [the rest of an invoice for its first half](bugs/rest-of-an-invoice-is-called-paid.md).
Wallets of 0.5.0 must pay any new request, and a copy of 0.5.0 must not pay one that an upgraded copy has paid.

| Option | Result |
|---|---|
| An ending on the memo | It changes what the recipient wrote, and a shop's copy of 0.5.0 would match no invoice. |
| The request's date, so that older payments do not count | A payer whose clock is behind pays twice. |
| The sum that the shop has had | Two friends split a bill. One has paid, and the other pays the rest under an id of her own. Her wallet takes that for the sum, and pays again. |
| The first request keeps the old id, and only later ones get another | The id then depends on the log, so neither the library nor a read token can give it. |
| **A tag in an `x-` field, which extends the id** | Chosen. It is a random serial, or for a rest the names of the equal parts. Since the id holds it, no stored order and no call changes. |

An equal payment still counts as having paid a request, unless it was made for another serial or the tag names it. A payment under an id of the user's own takes its request's serial along in its intent.

**Copies of 0.5.0** derive the id without the tag. A payment under that counts for every tag. In the other direction, the intent follows a record that takes that id, and 0.5.0 says "already been paid".
Closing the id would have had it say "cancelled, use a new id", which invites a second payment. The two records are appended and withdrawn together. Should a full head part them and the intent be lost, that id refuses an unpaid request,
which is the safer error.

**What is left.** A payment by hand, by a payout's row or by 0.5.0 does not say which request it was for. It refuses all equal ones until they are given an id, and the refusal says "or an equal payment was made".

**Cost.** 25 characters in a request, and about 120 bytes of log for each payment under a tagged id, in the intent's head. If its writer is killed before the next head, a watch-only copy of 0.5.0 is incomplete until a copy with the seed runs.
Whoever sees the request for a rest can recognise the equal parts among the network's outputs. A program that made one request twice, and relied on it being paid once, must keep the text or use an invoice.
