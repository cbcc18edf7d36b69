# A join that named a desk could be finished by no wallet

**Found by** an independent tester (a model).

**How it showed.** It called the price unknown, and then refused any other wallet.

**Cause.** The payer was appointed before anybody knew that it could sign.

**Fix.** A desk is refused before a node is made. In the library it makes way, as a wallet without funds does. A directory that 0.7.0 bound to a desk still needs that seed.

**Test.** A step of `genesis_pays_a_file_of_addresses_and_makes_no_seed`.

**Cost.** None.
