"""The fault runs, each judged by the lab's checker and by ours."""

import json
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from history.check import check
from history.events import History
from lab import traces
from lab.traces import Step, flapping, in_handover, outage
from verdict import Verdict, Violation

RUN_LIMIT_S = 1500


@dataclass(frozen=True)
class Run:
    """One of our schedules, or without one the lab's workload of that name."""

    name: str
    schedule: Sequence[Step] = ()
    beyond_premise: bool = False
    nodes: int = 30
    rate_per_s: int = 40
    rtt_ms: int = 0
    is_aged: bool = False


def _crashes(fraction: float, for_ms: int) -> list[list[Step]]:
    return [outage(kind, fraction, for_ms) for kind in ("kill", "pause", "partition", "mute", "deafen")]


def _disasters(for_ms: int) -> list[list[Step]]:
    sizes = [("kill", 1.0), ("kill", 0.4), ("partition", 0.5), ("partition", 0.3), ("mute", 0.5)]
    return [*(outage(kind, fraction, for_ms) for kind, fraction in sizes), flapping(0.5, 6)]


LIARS: Step = ("lie", 0.3, 1000)
"""As many as the premise allows."""
TWO_LIARS: Step = ("lie", 0.06, 1000)
"""For runs in which any honest node may be evicted, which would draw a third into a group."""
TWO_LIARS_IN_A_CROWD: Step = ("lie", 0.006, 1000)
TWO_LIARS_IN_100: Step = ("lie", 0.02, 1000)
DISKS: list[list[Step]] = [[("wipe", 0.04, 2500)], [("rollback", 0.04, 2500)]]

SHORT = [
    Run("inside", [*in_handover(*_crashes(0.1, 800), *DISKS), ("lie", 0.3, 4000)], nodes=25, rate_per_s=25),
    Run("beyond", [LIARS, *in_handover(*_disasters(1200))], True, nodes=25, rate_per_s=25),
]

LONG = [
    # Only a fleet of over 256 spreads facts by trees and bulletins, and staggers hearings and returns.
    Run(
        "crowd",
        [TWO_LIARS_IN_A_CROWD, *outage("kill", 0.08, 65_000, 35_000), *DISKS[0], *DISKS[1]],
        nodes=320,
        rate_per_s=30,
    ),
    Run("heavy", [LIARS, *in_handover(*_disasters(1500))], True, nodes=25, rate_per_s=400),
    *SHORT,
    Run("inside-slow", in_handover(*_crashes(0.2, 3000), *DISKS, flapping(0.2, 9), *DISKS), rtt_ms=40),
    Run("beyond-slow", [LIARS, *in_handover(*_disasters(4000))], True, rtt_ms=40),
    Run("beyond-fixed-roster", [LIARS, *(step for fault in _disasters(4000) for step in fault)], True),
    Run("beyond-lossy", [("loss", 0.05, 0), *in_handover(*_disasters(3000)), ("loss", 1e-9, 1000)], True),
    Run("liars-in-churn", [LIARS, *in_handover(*[[("join", 0.1, 3000)]] * 8)], rtt_ms=20),
    # Only a fleet of over about 56 has far seats, whose left facts it forgets.
    Run(
        "aged", [TWO_LIARS_IN_100, *in_handover(*[*_crashes(0.1, 2000), *DISKS] * 2)], nodes=100, is_aged=True
    ),
    # Each fault outlasts the 45 s after which a silent node is evicted.
    Run("evictions", [("leave", 0.04, 500), *in_handover(outage("partition", 0.15, 60_000, 8000))]),
    Run("long-outage", [TWO_LIARS, *in_handover(outage("kill", 0.4, 60_000, 8000))], True, rate_per_s=20),
    Run("long-split", [TWO_LIARS, *in_handover(outage("partition", 0.3, 60_000, 8000))], True, rate_per_s=20),
    *(Run(name) for name in ("crashes", "disks", "liars", "partition", "one-way", "flapping", "churn")),
    *(Run(name, beyond_premise=True) for name in ("blackout", "outage", "split", "storm")),
]


def play(run: Run, program: Path, folder: Path, seed: int) -> Verdict:
    if run.schedule:
        trace = traces.write(run.schedule, run.rate_per_s, seed)
    else:
        sizes = [f"--seed={seed}", f"--rate={run.rate_per_s}", "--seconds=40"]
        trace = subprocess.check_output([program, "trace", run.name, *sizes], text=True).splitlines()
    trace_file, history_file = folder / "trace.jsonl", folder / "history.jsonl"
    trace_file.write_text("\n".join(trace) + "\n")
    command = [str(program), "run", str(trace_file), f"--history={history_file}", f"--seed={seed}"]
    command += [f"--nodes={run.nodes}", f"--rtt-ms={run.rtt_ms}", "--threads=2"]
    command += ["--beyond-premise"] * run.beyond_premise + ["--aged"] * run.is_aged
    with (folder / "lab.log").open("w") as log:
        print(*command, file=log, flush=True)
        lab = subprocess.run(command, stdout=subprocess.PIPE, stderr=log, text=True, timeout=RUN_LIMIT_S)
        log.write(lab.stdout)
    if lab.returncode not in (0, 1):
        return Verdict([Violation("lab", f"it exited with {lab.returncode}; see lab.log")], {})
    with history_file.open() as lines:
        history = History(lines)
    verdict = check(history, trace)
    if lab.returncode:
        verdict.violations.append(Violation("lab", str(json.loads(lab.stdout.splitlines()[-1])["examples"])))
    # The runner strikes nobody when the premise leaves no room, and such a run would prove little.
    asked = {step["kind"] for step in map(json.loads, trace) if step["op"] == "fault"} - {"loss"}
    if missed := asked - {fault["kind"] for fault in history.faults if fault["nodes"]}:
        verdict.violations.append(Violation("coverage", f"no node was struck by {sorted(missed)}"))
    return verdict
