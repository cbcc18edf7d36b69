# A shop that is restarted early in a stall gets no invoice's event (open)

**Found by** an independent tester (a model) of fixes. It is one more trigger of [the empty place that stops events](empty-place-stops-events.md).

**How it shows.** A shop's only server was restarted 6 s into a stall. An invoice that was made and paid afterwards showed `paid`, and had no event until the cell reopened.
That hit 12 of 23 shops after a kill, and 7 of 27 after a clean stop beside a hanging request. Without the restart it hit 0 of 30.

**Cause.** A lease lives in memory until its cell is listed, and a new run cannot write into the stalled place to take another. A clean stop leaves out the place to which a page was still being offered.

**Fix.** None has been tried. The clean stop could give up that place too, as the running server does once the cell is listed.

**Test.** After a kill the store is that of `a_server_that_lay_dead_when_a_stall_began_tells_of_a_new_sale`, which is expected to fail. The clean stop has no test.
