# Many nodes under one command

**Problem.** The full size assumes machines of up to 500 nodes. By the manual, each took a `join` with a passphrase, a port picked by hand, a unit, a metrics port, and a restart at each upgrade.

These were judged on paper.

| Option | Verdict |
|---|---|
| One process for all nodes | It would share memory and a socket. But one bad store or panic would take a whole machine's nodes, and so would each upgrade: [the dearest event](machines.md#the-pace) that a fleet has. |
| A systemd template unit | Adding a node needs root, containers have no systemd, and nothing waits for cells between restarts. |
| **One parent, with a process for each** | Chosen. A node stays an ordinary directory, so every `thistle node` command works on it, and older nodes come in by a link. |

- **`add` takes a total.** With a count, repeating an interrupted command would buy seats again. It stops before presenting the tickets, which each node does when it starts.
- **`upgrade` compares the program's file, and not its release.** So it resumes after an interruption, also between two builds of one release, and the same command goes back.
- **`upgrade` sends no signal itself.** It names the node in a file, and the parent stops its own child. A process id in a file may be stale.
- **The parent outlives an upgrade,** since its end is that of all its nodes. So it parses nothing that releases change: each node hands it finished samples for the metrics.
- **Earnings come from the wallet,** by the memo in each row of `node members`. A node never learns what was paid. Pay that goes to an exchange bears the exchange's memo, and is not shown.

The unit has not been run under systemd. The tests are in `crates/thistle/tests/commands/many.rs`.

The first `upgrade` skipped every node that had the new program, even one that had failed on it. So each repeat took down the next, as an independent tester (a model) showed. Those nodes now go first, and must work.
