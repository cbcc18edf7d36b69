"""Fails nodes under load, records what clients send and get back, and checks it against the promises."""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

from copies import runs as copies
from history.check import check
from history.events import History, HistoryError
from lab import runs
from routes import runs as routes
from town import runs as town
from user import drive
from verdict import Verdict

EXAMPLES_PER_RULE = 3
BEFORE_LEVELS = ("0.1.", "0.2.", "0.3.", "0.4.")
BRIDGE = "0.6.0"
LEVEL_BEFORE = "0.6.0"
"""The last release of the level before this one's."""
Job = runs.Run | drive.Session | copies.Story | town.Day


def report(name: str, verdict: Verdict) -> bool:
    lines = [f"{name}: {len(verdict.violations)} violations {json.dumps(verdict.counts)}"]
    for rule, count in Counter(violation.rule for violation in verdict.violations).items():
        examples = [violation.detail for violation in verdict.violations if violation.rule == rule]
        lines += [f"  {rule} ({count}): {detail}" for detail in examples[:EXAMPLES_PER_RULE]]
    print("\n".join(lines), flush=True)
    return not verdict.violations


def play(job: Job, programs: Path, seed: int) -> bool:
    folder = Path(tempfile.mkdtemp(prefix=f"thistle-check-{job.name}-"))
    start_s = time.monotonic()
    if isinstance(job, runs.Run):
        verdict = runs.play(job, programs / "thistle-lab", folder, seed)
    elif isinstance(job, copies.Story):
        verdict = copies.play(job, programs / "thistle", folder, seed)
    elif isinstance(job, town.Day):
        verdict = town.play(job, programs / "thistle", folder, seed)
    else:
        verdict = drive.play(job, programs / "thistle", folder, seed)
    verdict.counts["seconds"] = round(time.monotonic() - start_s)
    if verdict.violations:
        return report(f"{job.name}, kept in {folder}", verdict)
    shutil.rmtree(folder)
    return report(job.name, verdict)


def upgrades(programs: list[Path], path: Path) -> list[Job]:
    paths = [program.resolve() for program in programs]
    releases = {subprocess.check_output([it, "--version"], text=True).split()[1]: it for it in paths}
    jobs: list[Job] = []
    for version, released in releases.items():
        needs_bridge = version.startswith(BEFORE_LEVELS)
        if needs_bridge and BRIDGE not in releases:
            sys.exit(f"a network of {version} upgrades through {BRIDGE}, so give --released that too")
        bridge = releases[BRIDGE] if needs_bridge else None
        jobs.append(replace(drive.UPGRADE, name=f"upgrade-{version}", released=released, bridge=bridge))
        jobs.append(town.upgrade(released, version))
        if version == LEVEL_BEFORE:
            jobs.append(drive.switch_under_load(released, version, path))
    return jobs


def check_file(path: Path) -> bool:
    try:
        with path.open() as lines:
            return report(str(path), check(History(lines)))
    except (OSError, HistoryError) as error:
        sys.exit(f"{path}: {error}")
    except (KeyError, TypeError, ValueError) as error:
        sys.exit(f"{path}: an event has a missing or malformed field: {error}")


def main() -> bool:
    parser = argparse.ArgumentParser(prog="checks/run", description=__doc__)
    parser.add_argument("--long", action="store_true", help="play every run, not only the short ones")
    parser.add_argument("--only", nargs="+", metavar="NAME", help="play these runs")
    parser.add_argument("--seed", type=int, default=1, help="fixes workloads and victims, but not timing")
    parser.add_argument("--jobs", type=int, default=1, help="runs at a time; each wants about 2 cores")
    parser.add_argument("--programs", type=Path, required=True, help="where thistle and thistle-lab are")
    parser.add_argument(
        "--released", type=Path, nargs="+", default=[], help="earlier releases' thistle; each adds upgrades"
    )
    parser.add_argument("--history", type=Path, help="check this recorded history, and play nothing")
    options = parser.parse_args()
    if options.history:
        return check_file(options.history)
    every = upgrades(options.released, options.programs.resolve() / "thistle")
    short: list[Job] = [town.LONG[0], copies.LONG[0], *drive.SHORT, *runs.SHORT]
    every += [*town.LONG, *drive.LONG, *drive.SHORT, *copies.LONG, *routes.LONG, *runs.LONG]
    jobs = every if options.long else short
    if options.only:
        by_name = {job.name: job for job in every}
        if unknown := set(options.only) - by_name.keys():
            parser.error(f"no run is named {sorted(unknown)}; there are {list(by_name)}")
        jobs = [by_name[name] for name in options.only]
    # Threads would share one interpreter, and so slow each other's clients.
    with ProcessPoolExecutor(options.jobs) as pool:
        results = list(pool.map(partial(play, programs=options.programs.resolve(), seed=options.seed), jobs))
    print(f"{sum(results)} of {len(results)} runs kept every promise")
    return all(results)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
