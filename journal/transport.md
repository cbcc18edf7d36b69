# The transport

**Problem.** A parent check is 49 requests between two groups picked at random from 40,000 nodes, so
nearly every peer is cold. A payment is several such steps in a row. What counts is the first request to
a stranger, in CPU and in round trips.

The next three sections are from `experiments/transports`: medians of three runs on loopback, on a shared 32-core EPYC
VM whose load was 30 to 50.

## One-shot datagrams against QUIC

An echo of 200 bytes, with the server in its own process. QUIC is quinn 0.11 with no client
authentication, no retry packet and no MTU probes, all of which favours it.

| At the server | Datagrams | QUIC |
|---|---|---|
| CPU, first request of a new peer | 36 µs | 397 µs |
| CPU, known peer, one request at a time | 9.4 µs | 18.5 µs |
| CPU, known peer, 64 at a time | 0.72 µs | 1.73 µs |
| Memory for each peer | 0.4 KiB | 36 KiB |
| First request at an 80 ms round trip | 86 ms | 181 ms |

The first runs gave QUIC 1,060 to 1,440 µs for a cold peer. A profile showed big-number multiplication:
the client's default key exchange was not X25519, as we had assumed. The table has it forced.

Datagrams win on every line. They give up forward secrecy, congestion control and retransmission. Callers
had to resend anyway, since a member may crash, and bulk copying is pulled a page at a time. A second,
stream transport for bulk [came later](streams-and-one-window.md).

## The cipher

Two nodes keep their pair key for life and store no counter, so nonces must be random.

| Sealing | 200 B | 1,387 B | Nonce | Cached key |
|---|---|---|---|---|
| XChaCha20-Poly1305 (RustCrypto) | 1.98 µs | 2.93 µs | 192 bits | 32 B |
| AES-256-GCM (ring) | 0.14 µs | 0.28 µs | 96 bits | 544 B |
| AEGIS-128L (chosen) | 0.05 µs | 0.12 µs | 128 bits | 16 B |

Random 96-bit nonces allow 2³² messages a key, which two busy neighbours would pass. The cost of AEGIS is
a C library, and slow software AES on processors without the instructions.

## System calls

| Sending and reading back 16 full datagrams | Each |
|---|---|
| One `sendmsg` for each | 4.15 µs |
| One `sendmmsg` | 3.93 µs |
| One segmented `sendmsg` (chosen) | 0.35 µs |

The plan was `sendmmsg`, with segmentation only if it paid. It is the other way round: the cost is the trip
through the network stack, not the call. So a peer's datagrams go in one segmented call, through
`quinn-udp` and with no unsafe code of ours. Segments must be equal, so a datagram with up to 384 bytes of
slack is padded when another follows.

## Amplification without a handshake

These were decided on paper.

- A cookie before every first request costs the round trip that we set out to save.
- Padding every request wastes bytes between nodes, which know each other's addresses.
- Chosen: only a client pads, and only to a peer that it has not heard for a minute. The challenge rides on
  the reply, and the proof on the next request. A client that asks once never validates at all.

## The lab's delay

The delay is applied by the receiver, from the kernel's timestamp. A sender's queue would run late during
each fsync, and would lose what is in flight when its process is killed.

At first a process woke twice for each datagram: when it arrived, and when it fell due. Now, behind a steady
delay, only the timer wakes it. With 50 nodes, 150 payments a second and 80 ms round trips, on a machine at
a load of 100, three alternating runs each:

| | `final_ms` p50 | p99 | Node CPU a spend |
|---|---|---|---|
| Woken by the socket and the timer | 526 to 538 | 762 to 976 | 8.5 to 8.6 ms |
| Woken by the timer | 300 to 313 | 455 to 459 | 11.0 to 12.2 ms |

The aim was less CPU, and it rose: turns that come on time have smaller batches. Why the first version
waited so long for a core was not traced. The 300 ms looked too good for 4.5 round trips, but most payers in
that trace spend a genesis coin, which has no parent check. With 100 wallets and 400 ms round trips, both
versions give 1,807 ms or 1,806 ms: 4.5 round trips and 7 ms.

## Tuning below the node

With 7 saturated nodes the transport is about 5% of a profile. With 100 nodes at 2,600 payments a second it
is a quarter: sending 17%, receiving 5%, waiting 2%. Nearly every datagram is alone there, and a run made
about 170 sends a spend at some 11 µs each. Node CPU a spend, in µs, on a quiet 32-core VM; medians of three
alternating runs unless marked:

| Change | `saturate --nodes 7` | `run`, 100 nodes | Verdict |
|---|---|---|---|
| A busy driver takes one turn in 2 ms (`experiments/pausing`) | | 4,595 to 4,604 | No |
| The same, 4 ms and 8 ms (one run each) | | 4,411 to 4,444 and 4,083 | No: p99 was no better |
| mimalloc and fat LTO | 632 to 503 | 4,595 to 4,543 | No: three times the build, and twice the memory |
| mimalloc without huge pages | 580 to 510 | | See the last line |
| `sendmmsg`, fewer socket options, one codegen unit | 511 to 558 | 4,468 to 4,297 | `sendmmsg` kept |
| `sendmmsg` and mimalloc without huge pages | 648 to 638 | 4,334 to 4,271 | mimalloc dropped: an idle node grew from 17.7 to 21.7 MiB |

Runs of one commit differed by up to a quarter in the first column, so only its largest gains mean
anything. `sendmmsg` was never timed alone. The pause was expected to help most. But on a machine with no
idle core a node already waits milliseconds for its turn, and a longer turn merges few datagrams, since its
messages are for 100 different peers. What is left is the number of datagrams, which the protocol sets.

## Shedding datagrams did not solve overload

Offered twice its best, `saturate --nodes 7 --offer 2` kept 39 to 51% of it in six runs, with no violation.
The aim is 90%. In one profile the nodes spent about 30% of their time on votes and 17% on verifying fallback
certificates. Shedding drops different spends at different members, so the choice moved
[into the node](overload.md).

## FastPay, for comparison

Commit `db39bb0`, 7 authorities of one shard each, 20,000 transfers with a window of 16, on loopback at a
load of 60: 1,911, 1,943 and 2,090 µs of server CPU a transfer. With two shards each, one run of four
finished (2,172 µs). Its client never resends, so one lost datagram hangs it.
