# `audit` waited 30 s for a listed cell

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**How it showed.** Operations in a listed cell should fail within about a second. An audit took 30 s for each such zone. It also took 15 s for each page that had an undecided spend.

**Cause.** The sweep asks single members, and only a request to a whole group brings the list. And it settled each page's doubtful keys before it took the next page.

**Fix.** A listing that has stood still for a second reads a random key, and gives its zone up once the list touches it. Doubtful keys gather across pages, 64 to each slice of the sweep.

**Tests.** `an_audit_passes_over_a_listed_cell_at_once`, in `lab/probes/tests/audit/main.rs`, took 30 s of virtual time, and must take under 3.
`undecided_spends_on_many_pages_share_one_time_out`, in `crates/audit/tests/audit/currency.rs`, took 91 s, and must take under 20.

**Cost.** A cell that has reopened and is still listed is `unverified` if one page takes over a second. Each further 64 undecided spends in a slice still take a time-out.
