# A far copy called unpaid invoices `unknown` for as long as deposits came

**Found by.** An independent tester (a model) of the fixes to shops' events.

**How it showed.** With 15 to 20 deposits a second, a served copy 0.3 s from the network said `unknown`, and gave no `uri`, in nearly every answer.

**Cause.** Each deposit hurries a page, and did so at both copies. The far copy's readings waited behind its own losing offers, and then chased the writer with 1, 4 and 16 places.

**Fix.** A served copy that has read another's page within 5 s leaves a deposit to that copy for a second. An online wallet's reading begins with twice as many places as recent ones found, up to 16.

**Attempts that failed.** The first half alone left 12 of 28 answers `unknown`. Reading up to 64 places at once made a simulated far reader slower.

**Test.** `a_far_reader_does_not_chase_a_busy_writer` and `a_copy_knows_of_another_writer_only_while_its_pages_come`. No test has a real server far from the network.

**Cost.** Up to 15 more peeks in a reading while another copy writes, and in the few after. If that copy has just stopped, an event waits a second more.
