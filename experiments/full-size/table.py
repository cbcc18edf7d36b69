"""Prints the target's table from what `thistle-lab run` wrote: its report, or a file of `--out`."""

import json
import sys
from typing import Any


def read(path: str) -> dict[str, Any]:
    with open(path) as file:
        return dict(json.loads([it for it in file if it.startswith("{")][-1]))


def row(stage: dict[str, Any]) -> list[Any]:
    waits, within = stage["final_ms"] or {}, stage["final_ms_within_premise"] or {}
    nodes, cells = stage["time"]["nodes"], stage.get("cells", {})
    return [
        stage["name"],
        stage["final_per_s"],
        *(round(waits.get(rank, 0)) for rank in ("p50", "p99", "p999")),
        *(round(within.get(rank, 0)) for rank in ("p99", "max")),
        stage.get("unfinished"),
        (stage.get("final_ms_with_unfinished") or {}).get("p99"),
        cells.get("beyond_premise_max"),
        cells.get("stalled"),
        stage["clears_after_s"],
        stage["running_evicted"],
        round((nodes["user"] or 0) + (nodes["kernel"] or 0), 2),
        nodes["machines"]["busy"][0],
        stage["per_payment"]["messages"],
        round((stage["threads"][0]["late_ms"] or {}).get("p99", 0)),
        round((stage.get("heard_late_ms") or {}).get("p99", 0)),
    ]


def main() -> None:
    report = read(sys.argv[1])
    names = (
        "Stage,Final a second,p50,p99,p99.9,p99 within the premise,Longest within it,Unfinished,"
        "p99 with those,"
        "Cells beyond it %,Cells stalled %,Backlog clears s,Running nodes evicted,"
        "A node's core %,Median machine %,Messages,Latest thread's p99,Heard late: p99"
    ).split(",")
    for cells in [names, ["---"] * len(names), *map(row, report["stages"])]:
        print("|", " | ".join(map(str, cells)), "|")
    print()
    for name in (
        "violations",
        "failures",
        "absent_sites",
        "burn_s_max",
        "repair_s_max",
        "running_evicted",
        "node_rss_mib_max",
        "node_rss_mib_mean",
        "node_own_mib_max",
        "largest_nodes",
        "audit",
        "audit_cost",
        "notes",
    ):
        print(f"{name}: {json.dumps(report.get(name))}")
    print("audit rounds, s:", *(round(it["took_ms"] / 1000) for it in report.get("audit_rounds", [])))


if __name__ == "__main__":
    main()
