#!/usr/bin/env python3
"""measure.py FOLDER SEED LOAD...: loses a `machine` of 20 in a rush, or a `provider` with a fifth of the nodes."""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

LAB = Path(sys.argv[1]).resolve() / "thistle-lab"
SEED = sys.argv[2]
# The trace's rate and stages, the fault that begins the second stage, and the fleet.
LOADS: dict[str, tuple[int, dict[str, int], dict[str, Any], str]] = {
    "machine": (600, {"calm": 15, "lost": 40, "evicted": 30}, {"machines": 1}, "--nodes 100 --machines 20"),
    "provider": (
        100,
        {"calm": 40, "lost": 45, "evicted": 60},
        {"machines": 16, "provider": True},
        "--nodes 640 --machines 80 --scattered",
    ),
}


def lab(words: str, stdin: str | None = None) -> str:
    return subprocess.run([LAB, *words.split()], input=stdin, capture_output=True, text=True, check=False).stdout


def trace(name: str) -> str:
    """The target's payments, without its faults, stages and payout."""
    rate, stages, fault, _ = LOADS[name]
    seconds = sum(stages.values())
    text = lab(f"trace target --seed {SEED} --rate {rate} --wallets 10000 --stages-s 1,{seconds},1,1,1")
    setup, *lines = map(json.loads, text.splitlines())
    kept = ("pay", "double_spend") if name == "provider" else ("pay",)
    lines = [it for it in lines if it["op"] in kept and len(it["to"]) < 3 and it["at_ms"] < seconds * 1000]
    at_ms = 0
    for stage, length in stages.items():
        lines.append({"op": "stage", "at_ms": at_ms, "name": stage})
        at_ms += length * 1000
    lines.append({"op": "fault", "at_ms": stages["calm"] * 1000, "kind": "leave", **fault})
    if name == "provider":
        lines.append({"op": "fault", "at_ms": 0, "kind": "lie", "fraction": 0.01})
    return "".join(json.dumps(it) + "\n" for it in [setup, *sorted(lines, key=lambda it: it["at_ms"])])


def waits(of: dict[str, float] | None) -> str:
    return "/".join(f"{of[it]:.0f}" for it in ("p50", "p99", "p999", "max")) if of else "-"


def show(name: str) -> None:
    output = lab(f"run - --rtt-ms 80 --threads 8 --check-s 3 --seed {SEED} {LOADS[name][3]}", trace(name))
    report = json.loads(output.splitlines()[-1])
    print(name, report.get("violations_by_rule"), report["repair_s_max"], report["running_evicted"]["by_ground"])
    for stage in report["stages"]:
        steps = [round(it["mean_ms_of_slowest"] or 0) for it in stage["time"]["steps"]]
        cost = stage["per_payment"]
        print(
            f"{stage['name']} {waits(stage['final_ms'])} within {waits(stage['final_ms_within_premise'])} {steps}",
            f"m={cost['messages']:.0f} cpu={cost['node_cpu_us'] / 1e3:.0f}",
            f"busy={stage['time']['nodes']['machines']['busy'][0]} {list(stage.get('cells', {}).values())}",
            [it["steps_ms"] for it in stage["longest"][:2]],
        )
    print([round(it["final_ms"]["p99"]) for it in report["series"] if it["final_ms"]], flush=True)


if __name__ == "__main__":
    for load in sys.argv[3:]:
        show(load)
