"""Wallets pay through churn, crashes and liars, while a stranger sends every node the fuzzers' corpus.

It needs root, for a network namespace. journal/main-job-after-0.5.0.md has the commands.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path

from history.check import check
from history.events import History
from lab.traces import Step, in_handover, outage, write
from user.wires import Wires

OUTAGES = [outage(kind, 0.1, 20_000, 35_000) for kind in ("kill", "partition", "pause", "partition", "kill")]
DISKS: list[list[Step]] = [[("wipe", 0.02, 30_000)], [("rollback", 0.02, 30_000)]]
TAIL = [step for kind in ("partition", "kill", "pause") for step in outage(kind, 0.1, 15_000, 75_000)]
"""Without churn, so that the last joiners get the whole corpus too."""
SCHEDULE = [("lie", 0.05, 20_000), *in_handover(*OUTAGES[:3], *DISKS, *OUTAGES[3:]), *TAIL]
PAYMENTS_PER_S = 30


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", help="the program thistle-lab")
    parser.add_argument("stranger", help="the example of thistle-probes")
    parser.add_argument("corpus")
    parser.add_argument("folder", type=Path, help="a new one, for the record")
    parser.add_argument("--nodes", type=int, default=240)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    folder, trace = options.folder, write(SCHEDULE, PAYMENTS_PER_S, options.seed)
    folder.mkdir()
    (folder / "trace.jsonl").write_text("\n".join(trace) + "\n")
    command = [options.lab, "run", f"{folder}/trace.jsonl", f"--history={folder}/history.jsonl", "--audit"]
    command += [f"--dir={folder}", f"--nodes={options.nodes}", f"--seed={options.seed}", "--threads=2"]

    Wires()
    stranger, loads = None, []
    with (folder / "report.json").open("w") as report, subprocess.Popen(command, stdout=report) as lab:
        while lab.poll() is None:
            if not stranger and (nodes := next(folder.glob("thistle-lab-*"), None)):
                stranger = subprocess.Popen([options.stranger, nodes, options.corpus], stdout=subprocess.PIPE)
            loads.append(os.getloadavg()[0])
            time.sleep(1)
    if not stranger or lab.returncode not in (0, 1):
        sys.exit("the lab could not do its work")

    (folder / "passes").write_bytes(lines := stranger.communicate()[0])
    passes = {key: float(count) for count, key in map(str.split, lines.decode().splitlines())}
    with (folder / "history.jsonl").open() as events:
        verdict = check(history := History(events), trace)
    retired = {key for fault in history.faults if fault["kind"] == "retire" for key in fault["nodes"]}
    spared = {key for key, count in passes.items() if count < 1} - retired
    print(f"load: {min(loads):.0f} to {max(loads):.0f}, on {os.cpu_count()} cores")
    print(f"stranger: of {len(passes)} nodes, {len(retired)} retired and {len(spared)} others lack inputs")
    print(
        "lab:", json.loads((folder / "report.json").read_text().splitlines()[-1])["violations"], "violations"
    )
    print(f"checks/history: {len(verdict.violations)} violations", verdict.counts, *verdict.violations[:9])
    return not (lab.returncode or stranger.returncode or verdict.violations or spared)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
