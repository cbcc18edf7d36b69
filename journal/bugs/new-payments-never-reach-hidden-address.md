# New payments never reached an address whose page was hidden

**Found by** an independent tester (a model) of the library, the page and proofs.

**How it showed.** A regular payer had a fresh address. A cell stalled that held the page which gave it out, and the wallet was restored. The payer went on paying, and no sync brought the money.

**Cause.** Only that page told of the address, and a wallet listed only the inboxes that it knew of.

**Fix.** A page gives out at most one address: the next in the count, or the one named after its place. For each unread place a wallet lists and watches both. A payment that it credits teaches it the address. Repeating the count on later pages would not do, since the hidden page may be the last.

**Test.** `new_payments_reach_an_address_whose_page_is_hidden`, `so_do_they_if_the_address_is_named_after_the_hidden_place`.

**Cost.** Two more addresses to list for each unread place. A server watches them until it stops.
