# Fuzzing, and a stranger among 240 nodes

After 0.5.0, in which one datagram could end a node, two checks were due. The first is done. The second broke no promise, but **at best 246 of 310 nodes got the whole corpus**. All ran on 32 cores that other work overloaded, on the product of `c087c38d`.

## Fuzzing

    cargo install --locked cargo-fuzz        # 0.13.2, with stable Rust 1.95
    cargo run -p thistle-probes --example corpus
    cargo fuzz build --sanitizer none --codegen-units 16
    export RAYON_NUM_THREADS=1 TMPDIR=/dev/shm
    time fuzz/target/*/release/NAME fuzz/corpus/NAME -max_total_time=2000 -timeout=120

Each target ran again, or in several processes on one corpus, until their CPU time passed 30 minutes.

| Target | CPU minutes | Of which the kernel's | Million inputs | Edges |
|---|---|---|---|---|
| `datagram` | 32.4 | 0.5 | 5.7 | 1110 |
| `disk` | 31.3 | 11.5 | 1.6 | 4416 |
| `gateway` | 30.5 | 21.3 | 11.0 | 3183 |
| `messages` | 32.1 | 0.6 | 1.2 | 50441 |
| `records` | 30.4 | 0.3 | 9.1 | 3020 |
| `rows` | 32.3 | 0.5 | 0.5 | 48140 |
| `streams` | 30.1 | 1.6 | 1.0 | 5335 |
| `text` | 32.0 | 1.8 | 1.4 | 9236 |

There was [one find](bugs/parity-with-a-false-length-hangs.md), and the row for `disk` counts only the time after its fix. Another 30 inputs were reported as slow, because the fuzzers had the lowest priority: replayed, each takes at most 13 ms. A first run of `text` is not counted, since idle threads of rayon spun away 2 core-hours in 15 minutes.

What the targets lacked, found by reading and by listing the kinds among their examples:

- No message is new since 0.5.0, which has the same level. But 21 of membership's 34 kinds had no example, nor had many of the pinned messages. Bytes that do not decode never reached the node.
- The packed rows in a chunk have a parser of their own, behind a digest that no mutation passes. The new target `rows` has them, and starts a node on stored escrows and lone entries.
- `disk` lacked parity, `origin` and `synced.N`. `datagram` lacked a client's end, and a restarted peer's proof.

Still without a target: the HTTP of `serve` and of a node's metrics, a wallet's end of the WebSocket handshake (all parsed by libraries), and a wallet's own tables and sealed log.

## The stranger

As root:

    cargo build --release -p thistle-lab
    cargo build --workspace --example stranger
    checks/run --help                        # makes the Python environment
    PYTHONPATH=checks target/checks-venv/bin/python experiments/stranger/run.py \
        target/release/thistle-lab target/debug/examples/stranger fuzz/corpus /tmp/run

240 nodes start, and 12 of them lie. Seven times, 10 join and 10 retire, just before 24 are killed, cut off or paused for 20 s, or 5 get empty or old disks. Three more outages follow without churn. 60 wallets make 30 payments a second, beside 2.5 double spends. The seed is 1.

The stranger begins with the four packets that ended 0.5.0. As a control, it ended a 7-node network of that release with the first. A volley counts only if the node answers before and after it. A tester's own sender ran beside it. In each run, that sent about 290 nodes the fatal opening and a second's flood of pushes, and 14 or more nodes each fatal answer. The old finds that need a member's key or a gateway, and the flood of watches, were not sent.

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Load average | 73 to 212 | 50 to 414 | 58 to 567 | 17 to 449 |
| Inputs, and volleys | 18,656; 4,679 | 23,116; 5,153 | 37,991; 7,553 | Run 2's |
| Most of them that a node got | 57% | 83% | 78% | All, twice |
| Processes that ended by themselves | 0 | 0 | 0 | 0 |
| Payments, all final | 10,288 | 18,838 | 18,838 | 10,738 |
| Median and longest wait, s | 0.1; 16 | 19; 101 | 48; 376 | 0.2; 10 |
| Keys burnt, and longest time, s | 939; 5.8 | 1,669; 12.0 | 1,282; 11.5 | 976; 4.4 |
| Audit, and disputed keys | sound; 0 | sound; 1 | sound; 2 | sound; 0 |
| Violations, by either checker | 0 | 0 | 0 | 0 |
| Largest node, MiB | 47 | 59 | 50 | 47 |

- Run 1 was shorter: it lacked the last three outages. The stranger had one socket for each node, and started after the first 10 had retired.
- Run 2 had five. In both, the stranger took a new key for each volley, and so seems to have met the limit of 16 connections for a subnet. It now keeps its keys.
- Run 3 is no pass. With the processors saturated, 5,755 payments waited, and the lab skipped 387 double spends whose coins were not saved in time. The stranger was stopped at about 410 s, to tell overload from a fault. The backlog was already falling, and was gone 20 s later.
- Run 4 left out the driver's `TAIL`, for lack of time. 209 of the 240 nodes that stayed got the whole corpus, and 37 of the 70 that retired. Only 2 nodes qualified for an old disk.
- On 8 nodes with no faults, each got run 2's whole corpus twice in 5 minutes. All 1,445 payments became final, with no violation.

A run wants about 14 cores. The driver fails unless each node that did not retire has had the whole corpus. The last joiners have time for about 5,000 volleys, so first shrink a larger corpus with `cargo fuzz cmin --sanitizer none NAME`.

## Two long checks

`long-split` and `copies-one-home` each passed once. The latter's rare failure led to [a bug](bugs/working-cell-listed-beside-a-stall.md), and it passed once more after the fix.

## Near the release

All ran on an overloaded machine.

| Check | Commit | Result |
|---|---|---|
| `checks/run --long`, with upgrades from all five releases | `a2b3897b` | 65 of 65 runs kept every promise |
| The 88 scripts of the testers of 0.5.0, without their controls | `9c5a56ca` | 86 right. The others show [two](bugs/small-stall-freezes-a-whole-wallet.md) [open bugs](bugs/one-event-has-two-bodies.md) |
| Clients under load and faults, recorded and checked by an independent tester (a model) | `c50e5545` | 14 records and about 810,000 checks: nothing lost or paid twice, and no false answer. It found [a crash](bugs/parity-race-ends-a-node.md) and [a delay](bugs/watch-only-lookup-lags.md). Times were not judged |

Later commits changed payouts, the page, a store's marks and watch-only lookups.
