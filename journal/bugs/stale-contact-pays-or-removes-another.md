# A stale row paid or removed the newer contact of its name

**Found by** an independent tester (a model) of the page.

**How it showed.** Another copy gave Bob a new address. Pay on the old row paid the new one with no word, and Remove deleted it.

**Cause.** Both went by the name alone.

**Fix.** Pay fills in the address that the row showed, at once, and the form names the contact. Send then asks the network whether that still holds, and otherwise pays nothing. Remove names the address too, and the wallet compares it at the change's place in the list.

**Test.** `contacts::a_stale_row_neither_pays_nor_removes_the_newer_contact_of_its_name` in `lab/thistle-lab/tests/shop`.

**Cost.** The check's round trip has moved from Pay to Send.
