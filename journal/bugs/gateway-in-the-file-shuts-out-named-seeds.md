# A gateway in the network file shut out its named seeds

**Found by** an independent tester (a model).

**How it showed.** Once the seeds by address had gone, no new wallet or audit found the network, although UDP worked and every name answered.

**Cause.** A client asks the names only after it has moved to the gateway, which may not know them. It returns to UDP once 3 peers answer its probes, and a named seed answered none.

**Fix.** A named seed answers them, and one that is asked late joins the first round of probes.

**Test.** `a_gateway_that_lacks_the_names_does_not_shut_them_out`.

**Cost.** A client at a gateway probes each new peer once, in its first 5 s.
