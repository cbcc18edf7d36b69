# Testing the bridge

An independent tester (a model) held [the bridge](the-bridge.md) against its model and against the promises. It found no way to honour two spends of one key, and one bug of liveness.

## The code's rules, in the model

The model's rule already gives each signer its own name, and has no limit on newcomers. So two newcomers, and several names of one group in a certificate, are within it.
What it refutes as `mixed-names` and `mixed-bridges` is names of different groups, and signers that leave one another out. The code refuses both.

Vouches of an earlier group were beyond it. The tester added the code's rule for both quorums: five signers of the named group, all in the verifier's group too, of which none leaves out another.
That holds at 5 of 7 for 4 views on 10 nodes and 5 views on 9, and at 3 of 4 for 6 views. So does the rule on denials, when a release drops a mark as `own_groups.rs` may.

**Vouches fail if a name that leaves out a liar still counts with that liar's signature.** Two concurrent changes then seat one liar on both sides. `ShortCertificate::expand` refuses that, and must go on doing so.

## Found

| What | Fix |
|---|---|
| A listing hung if it needed a newcomer, and the seal came while it fetched notes. Members' second answers arrived while they were idle, were dropped, and were never asked for again | A member that was read in a narrower name is always asked anew |
| The simulator's `late_settle` took only sealed members to show a burn, though a client also reads one over a bridge | It counts bridged names too |
| The simulator's cheat mistook the flags of a bridged signer for its place, so nodes refused its padded certificates for their order alone | It goes by the place |

## Tried, and held

`crates/node/tests/node/bridge_faults.rs` has the scripts, in virtual time:

- Two liars that agree to everything in random names, true or not, while two clients reach different members with rival spends and slot values.
- Payments, slots and listings that begin every 20 ms around a seal, and need a newcomer.
- A post, a clearance and two generations of a slot, all served again at the seal.
- A member that is rolled back or wiped after a bridged payment, a switch of level during a bridge, and a bridge in a cell that stalls.

By reading, both history checkers verify each signature under its own name, and refuse a signer that another leaves out. Neither can tell a bridging member from a sealed one, so they would see
`whole-name` only as a double spend, as they would a false seal. The oracle tries every set of names. The mutants whose patterns changed take out the same rules.
"As of its last seal" narrows nothing: a sealed member could always lack a spend that five others had saved since, and every reading rests on a majority.

## Not tried

Real processes, members of 0.6.0 (read only), the mutants, and liars that give false names to other nodes' parent checks. The model still omits cells, rolled-back disks and liveness.
