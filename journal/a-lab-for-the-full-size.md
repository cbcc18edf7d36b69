# A lab for the full size

## The question for real machines

Do the leader and a following audit, each on a VM of 8 cores with a link of 300 Mbit/s, keep up with 6,000 payments a second, and the leader with 12,000?
And does a run reach its report when VMs are destroyed under it? Three cores carry 120 payments a second, and no one machine carries 12,000 or has such a link.
The rate decides both loads, and the number of nodes hardly does. So the smallest cluster is one that just carries that rate, with about 1,000 nodes.

The first such run showed that the audit collapsed. So a second asks whether it keeps up once mended.
