# Contacts and sweeps

Both need several copies of a wallet to agree, and both get that from a number whose first user wins. Neither adds a record to the log, so no copy of 0.6.0 stops at them.

## Contacts

A new kind of record would stop older copies. An attachment passes them by, but its first value is for good, and a contact must be removable.
So change N is the attachment `contact:N`, and the contacts are the sum of the changes. A writer that loses N reads the winner, checks its change again, and tries N+1.
An attachment for each name and version would need an index of names; the list needs only lookups.

`send NAME` reads the log first, for one round trip more. Without that, a stale copy pays the address that a name had before its owner's leak.
A desk's key can write attachments. So a copy with the seed of such a wallet pays no contact: a thief of that key could otherwise spend.

## Sweeps

Two servers that each pay "all above 60" of 100 under ids of their own pay 40 twice, if their coins allow it. So sweeps take the ids `sweep:1`, `sweep:2`, and so on.
Copies that know the same sweeps choose the same id, which pays once. A copy that knows of the other's sweep has folded its intent, and no longer counts those coins.
The last number is found by doubling and halving, so nothing is stored. `move-to` is the same with nothing kept, which makes its repeat safe without `send`'s file of untold payments.

The API's `all` has a path of its own. `"amount": "all"` would have changed that field's type in every generated client.
With nothing to send it answers 400 and not 422, since 422 promises a logged refusal, and there is no amount to refuse.
