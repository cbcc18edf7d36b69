"""Cuts the last syncs of shops short, and sorts the short balances by what the history can explain.

Usage: run.py THISTLE_LAB RTT_MS PATIENCE_S

Every payment is one coin of the same size, so a shortfall can be read as a number of coins.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

SHOPS, PAYERS, COINS, COIN, SECONDS = 3, 200, 2600, 1000, 40
MERGE_INPUTS = 16
ONE_SYNC = 64 * MERGE_INPUTS

Event = dict[str, Any]


def trace() -> str:
    shops = {str(shop): 1 for shop in range(SHOPS)}
    lines: list[Event] = [{"op": "setup", "wallets": SHOPS + PAYERS, "balance": 10**9, "balances": shops}]
    for number in range(COINS):
        to = [[shop, COIN] for shop in range(SHOPS)]
        at_ms = number * SECONDS * 1000 // COINS
        lines.append({"op": "pay", "id": number, "at_ms": at_ms, "from": SHOPS + number % PAYERS, "to": to})
    return "".join(json.dumps(line) + "\n" for line in lines)


def half_written(events: list[Event], shop: int) -> int:
    """What the shop's merges hold that have a spend in the history, but not all of them saved."""
    credited = {event["key"] for event in events if event["event"] == "credit" and event["wallet"] == shop}
    writes = [event for event in events if event["event"] == "write"]
    coins = {key for write in writes if write["key"] in credited for key, _ in write.get("outputs") or []}
    saved = {write["key"] for write in writes if write["result"] == "committed"}
    merges = {write["tx"]: write["inputs"] for write in writes if write["key"] in coins}
    unsaved = (inputs for inputs in merges.values() if any(key not in saved for key, _ in inputs))
    return sum(amount for inputs in unsaved for _, amount in inputs)


def main(program: str, rtt_ms: str, patience_s: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        history = Path(folder) / "history"
        options = ["--nodes", "7", "--rtt-ms", rtt_ms, "--patience-s", patience_s, "--threads", "3"]
        command = [program, "run", "-", *options, "--history", str(history)]
        run = subprocess.run(command, input=trace(), text=True, capture_output=True, check=False)
        events = [json.loads(line) for line in history.read_text().splitlines()]
    print(f"{rtt_ms} ms, {patience_s} s; a sync was cut short: {'last sync' in run.stdout + run.stderr}")
    for balance in (event for event in events if event["event"] == "balance" and event["wallet"] < SHOPS):
        short = balance["least"] - balance["spendable"]
        print(
            f"  {balance['least'] // COIN} coins credited, {short // COIN} short,",
            f"{half_written(events, balance['wallet']) // COIN} in half-written merges;",
            f"short by exactly its pending: {short == balance['pending']}; over one sync: {short // COIN > ONE_SYNC}",
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
