# Deposits that came during an upgrade from 0.1.0 or 0.2.0 named no invoice

**Found by** an independent tester (a model) of shops, on real processes. No release had it.

**How it showed.** An exchange has an invoice for each customer, and credits each event that names one, as the earlier manuals say. Customers deposit while its server is stopped for the upgrade.
At the first start, 20 of 20 such deposits had `"invoice":null`, and were never credited.

**Cause.** An open invoice of the first format [counts from where the archive has it](old-invoice-never-completes-at-standby.md). The server offered those terms only after it had read the archive, and had collected meanwhile.

**Fix.** It offers them before it takes the wallet online. Records reach the archive in the order in which they were offered.

**Test.** `deposits_that_come_during_an_upgrade_name_their_invoices_of_the_first_format`.

**Cost.** The first start answers no request until the terms are in the wallet's store, and its first events wait behind their pages.

**What it cannot help.** A command or another copy that archives a deposit first has no such terms to offer. The manual's rule, to credit by `memo`, covers that, and the upgrade steps now say so.
