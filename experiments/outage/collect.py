#!/usr/bin/env python3
"""Pauses 3 of 7 real nodes while a wallet collects 4,000 paid notes. See journal/receiving.md.

    collect.py PROGRAM sync|serve PAUSE_SECONDS
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

NOTES = 4000
NOTE_UNITS = 10_000
# The pause begins once the wallet has written this much, which its first credits do.
HEAD_START_BYTES = 100_000
GIVE_UP_S = 200

PROGRAM, MODE, PAUSE_S = os.path.abspath(sys.argv[1]), sys.argv[2], float(sys.argv[3])


@contextmanager
def running(*arguments: str) -> Iterator[Any]:
    """Starts a program that stays, and gives its first line."""
    with subprocess.Popen([PROGRAM, *arguments, "--json"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as child:
        assert child.stdout
        try:
            yield json.loads(child.stdout.readline())
        finally:
            child.terminate()


def start(wallet: str, *arguments: str) -> "subprocess.Popen[bytes]":
    line = [PROGRAM, "wallet", "--dir", wallet, *arguments, "--json"]
    return subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)


def finish(command: "subprocess.Popen[bytes]") -> dict[str, Any]:
    return {**json.loads(command.communicate()[0] or "{}"), "exit": command.returncode}


def stored_bytes() -> int:
    return sum(file.stat().st_blocks * 512 for file in Path("shop/store").rglob("*") if file.is_file())


def pause(nodes: list[int]) -> float:
    """Returns when the pause ended."""
    if PAUSE_S:
        while stored_bytes() < HEAD_START_BYTES:
            time.sleep(0.01)
        try:
            for node in nodes:
                os.kill(node, signal.SIGSTOP)
            time.sleep(PAUSE_S)
        finally:
            for node in nodes:
                os.kill(node, signal.SIGCONT)
    return time.monotonic()


def tell(what: str, since: float, answer: dict[str, Any]) -> None:
    shown = {key: answer[key] for key in ("exit", "complete", "waiting_notes", "unknown_notes") if key in answer}
    print(f"{what}: {time.monotonic() - since:.1f} s, {answer.get('spendable', 0) // NOTE_UNITS} notes, {shown}")


def by_sync(nodes: list[int]) -> None:
    first = start("shop", "sync")
    since = pause(nodes)
    tell("first sync", since, finish(first))
    since = time.monotonic()
    tell("next sync", since, finish(start("shop", "sync")))


def by_server(nodes: list[int]) -> None:
    with running("wallet", "--dir", "shop", "serve", "--listen", "127.0.0.1:0") as server:
        token = Path("shop/shop/full.token").read_text().strip()
        url = server["url"].split("#")[0].rstrip("/") + "/v1/balance"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        since, answer = pause(nodes), {"spendable": 0, "pending": 0}
        while answer["spendable"] + answer["pending"] < NOTES * NOTE_UNITS and time.monotonic() - since < GIVE_UP_S:
            time.sleep(0.2)
            answer = json.load(opener.open(request))
        tell("server", since, answer)


os.environ["THISTLE_PASSPHRASE"] = "example"
with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    with running("devnet", "--nodes", "7", "--dir", "net") as devnet:
        address = finish(start("shop", "create", "--network", "net/network.toml"))["address"]
        rows = (f"{address},0.01,{row}\n" for row in range(NOTES))
        Path("rows.csv").write_text("address,amount,memo\n" + "".join(rows))
        assert finish(start("net/treasury", "payout", "rows.csv"))["exit"] == 0
        {"sync": by_sync, "serve": by_server}[MODE](devnet["process_ids"][:3])
