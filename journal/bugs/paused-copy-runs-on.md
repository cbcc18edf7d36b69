# A paused node ran on beside its copy

**Found by** an independent tester (a model) of the stated limits. It outlived [the first fix](sleeper-never-asks-the-seeds.md).

**How it showed.** A node was paused and evicted, a copy took its seat, and all the other members moved. Woken and given a fresh network file, it still ran after 120 s. It served nothing.

**Cause.** It could only learn of the copy by mending its roster, and the transport keeps one address for a key. At the node, the seeds' old addresses stayed valid for 120 s after it had
read its queued datagrams. At the seeds, its key was at the copy's address. Only its tests of its address got through, and they named no address at which the copy was.

**Fix.** A juror that is asked for a knock also knocks where its own roster has the seat. The objection now covers the objector's fact, and a process exits
if that is later than its own. A stale process can therefore never stop the newer one.

**Tried first.** Having the transport probe a second address for a key that it has validated. The script still failed, by reading because the copy's traffic takes the key back at the seeds between any two messages.

**Test.** `returning::so_does_one_whose_ordinary_messages_get_no_answer` in `crates/membership`.

**Cost.** One more knock for each that a node asks for from another address than its seat's. `Occupied` and `Taken` grow by about 20 bytes.
