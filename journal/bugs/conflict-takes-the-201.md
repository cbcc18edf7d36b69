# Nobody was answered 201 for an invoice

**Found by.** An independent tester (a model) of clients and connectors.

**How it showed.** The maker got 503 in an outage. Another request, with other terms, got 409, and the maker's repeat then got 200.

**Cause.** Any request used up the server's note that it had offered the invoice and told nobody, before the terms were compared.

**Fix.** The note is made when the wallet takes the offer, and one whose offer has won is used up only by a request with its terms.

**Test.** `a_conflict_leaves_the_201_to_the_invoices_maker`.

**Cost.** None.
