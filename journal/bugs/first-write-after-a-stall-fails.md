# The first write to a reopened cell failed

**Found by** `a_stalled_cell_reopens_although_its_fifth_member_returns_banned`, after a change of handover had shifted its timing.

**How it showed.** An idle client still listed the cell. Its first write failed after 100 ms, and the next took 5.

**Cause,** by reading. The spend went as a probe, and its answers overtook the lists that take the cell off. The settle then paused as futile, and failed although the lists had come meanwhile.

**Fix.** A request looks at the list again after its pause. That test passes unchanged.
