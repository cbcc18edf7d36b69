#!/usr/bin/env python3
"""measure.py FOLDER SEED LOAD...: a line for each load of docs/performance.md. Loads joined by `+` run at once."""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

LAB = Path(sys.argv[1]).resolve() / "thistle-lab"
SEED = sys.argv[2]
LOADS = {
    "peak": ("peak", "--nodes 200"),
    "half": ("peak --rate 400 --seconds 30", "--nodes 200"),
    "calm": ("calm --rate 30 --seconds 20", "--nodes 200"),
    "phones": ("phones --rate 30 --seconds 15", "--nodes 200"),
    "shop": ("", "--nodes 100"),
    "real": ("calm --rate 25 --seconds 25", "--nodes 300 --real-wallets"),
}


def lab(words: str, stdin: str | None = None, stderr: int | None = subprocess.DEVNULL) -> str:
    command = [str(LAB), *words.split()]
    return subprocess.run(command, input=stdin, stdout=subprocess.PIPE, stderr=stderr, text=True, check=False).stdout


def one_shop(rate: int = 2500, seconds: int = 8) -> str:
    """2,000 payers pay wallet 0."""
    setup = {"op": "setup", "wallets": 2001, "balance": 10**9, "balances": {"0": 0}}
    payments = [
        {"op": "pay", "id": it, "at_ms": it * 1000 // rate, "from": 1 + it % 2000, "to": [[0, 10**9 // 50]]}
        for it in range(rate * seconds)
    ]
    return "".join(json.dumps(it) + "\n" for it in [setup, *payments])


def terse(value: Any) -> str:
    if isinstance(value, dict):
        return "(" + " ".join(f"{name[:7]}={terse(it)}" for name, it in value.items() if it) + ")"
    if isinstance(value, list):
        return ",".join(map(terse, value))
    return f"{value:.0f}" if isinstance(value, float) else str(value)


def waits(of: dict[str, float]) -> str:
    return "/".join(terse(of[it]) for it in ("p50", "p99", "p999", "max"))


def describe(name: str, report: dict[str, Any]) -> list[str]:
    cost = report["per_payment"]
    words = [
        f"v={report.get('violations_by_rule') or report['violations']}",
        f"{report['payments_final']}/{report['payments_offered']} {waits(report['final_ms'])}",
    ]
    if name == "real":
        rows = report["real_wallets"]["ms"].items()
        return words + [f"{row.removeprefix('post_')[:9]}={it['p50']:.0f}" for row, it in rows]
    words += [
        f"m={cost['messages']:.0f} KB={cost['bytes'] / 1e3:.0f} syncs={cost['fsyncs']:.1f}",
        f"cpu={cost['node_cpu_us'] / 1e3:.1f}+{cost['wallet_cpu_us'] / 1e3:.1f}",
    ]
    if name == "peak":
        words += ["p99s=" + terse([it["final_ms"]["p99"] for it in report["series"] if it["final_ms"]])]
        words += [f"burn={report['burn_s_max']} repair={report['repair_s_max']}"]
    if name in ("peak", "shop") and (spent := report.get("time")):
        words += [f"{it['name']}={terse(it['mean_ms_of_slowest'])}" for it in spent["steps"]]
        words += [f"{side}{terse(spent[side]):.170}" for side in ("nodes", "wallets")]
    return words


def served(name: str) -> str:
    """`served:RATE:SECONDS` is one served shop, with an invoice for each sale. `watched:...` has only the view key.

    Further options of `thistle-lab shop` may follow, as in `served:3000:60:standby:pays=50`.
    """
    kind, rate, seconds, *more = name.split(":")
    options = "--payers 6 --nodes 40 --rtt-ms 80" + (" --watch-only" if kind == "watched" else "")
    options += "".join(f" --{it}" for it in more)
    printed = lab(f"shop --rate {rate} --seconds {seconds} {options}", stderr=None)
    if not printed:
        return f"{name} failed"
    report = json.loads(printed.splitlines()[-1])
    words = [f"v={report['violations']} unknown={report['unknown_invoices']} sent/s={terse(report['sent_per_s'])}"]
    stages = ("billed", "paid", "final", "standby", "pays")
    words += [f"{it}={waits(report[it + '_ms'])}" for it in stages if report.get(it + "_ms")]
    words += ["p99s=" + terse([p99 for _, p99 in report["final_ms_by_tenth"]])]
    words += [f"serial={terse(report['serial_us_per_payment'])}"]
    return " ".join([name, *words, *(f"{it}{terse(report[it])}" for it in ("shop", "payers", "nodes"))])


def line(name: str) -> str:
    if name.startswith(("served:", "watched:")):
        return served(name)
    shape, options = LOADS[name]
    began = time.monotonic()
    trace = lab(f"trace {shape} --seed {SEED}") if shape else one_shop()
    printed = lab(f"run - --rtt-ms 80 --check-s 5 {options}", trace)
    try:
        words = describe(name, json.loads(printed.splitlines()[-1]))
    except (LookupError, TypeError, ValueError) as error:  # One load's failure must not cost the figures of the rest.
        words = [f"failed: {error!r:.100}"]
    return " ".join([name, *words, f"{time.monotonic() - began:.0f}s"])


if __name__ == "__main__":
    for together in sys.argv[3:]:
        with ThreadPoolExecutor() as pool:
            print(*pool.map(line, together.split("+")), sep="\n", flush=True)
