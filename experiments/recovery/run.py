#!/usr/bin/env python3
"""Times the recovery of two served copies of a wallet, on real processes.

3 of 7 nodes are paused for 40 s while 1,000 orders come in. Each is repeated, at a copy drawn at
random, until it is answered 200. Usage: run.py FOLDER_OF_PROGRAMS [SEED]
"""

import http.client
import json
import os
import random
import resource
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ORDERS = 1000
UNITS = 1000
OUTAGE_S = 40
CLIENT_PATIENCE_S = 10


def free_port() -> int:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return int(probe.getsockname()[1])


class Scene:
    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program, folder
        self.processes: list[subprocess.Popen[str]] = []
        self.nodes: list[int] = []

    def start(self, *arguments: str) -> Any:
        """Starts a command that keeps running, and returns its first line."""
        process = subprocess.Popen(
            [self.program, *arguments, "--json"], cwd=self.folder, stdout=subprocess.PIPE, text=True
        )
        self.processes.append(process)
        assert process.stdout
        return json.loads(process.stdout.readline())

    def wallet(self, name: str, *arguments: str, stdin: str = "") -> Any:
        command = [str(self.program), "wallet", "--dir", name, *arguments, "--json"]
        return json.loads(subprocess.check_output(command, cwd=self.folder, input=stdin, text=True))

    def serve(self, name: str) -> tuple[int, str]:
        port = free_port()
        self.start("wallet", "--dir", name, "serve", "--listen", f"127.0.0.1:{port}")
        return port, (self.folder / name / "shop/full.token").read_text().strip()

    def signal_three(self, number: signal.Signals) -> None:
        for node in self.nodes[:3]:
            os.kill(node, number)

    def close(self) -> None:
        self.signal_three(signal.SIGCONT)
        for process in reversed(self.processes):
            process.terminate()
            process.wait()


def post(copy: tuple[int, str], order: dict[str, Any]) -> int:
    connection = http.client.HTTPConnection("127.0.0.1", copy[0], timeout=CLIENT_PATIENCE_S)
    headers = {"Authorization": f"Bearer {copy[1]}", "Content-Type": "application/json"}
    try:
        connection.request("POST", "/v1/payments", json.dumps(order), headers)
        return connection.getresponse().status
    except OSError:
        return 504
    finally:
        connection.close()


def measure(scene: Scene, seed: int) -> dict[str, Any]:
    scene.nodes = scene.start("devnet", "--nodes", "7", "--dir", "net")["process_ids"]
    network = ("--network", "net/network.toml")
    payer, shop = (scene.wallet(name, "create", *network) for name in ("one", "shop"))
    scene.wallet("net/treasury", "send", payer["address"], "100")
    scene.wallet("one", "sync")
    scene.wallet("two", "restore", *network, stdin=payer["seed_words"])
    copies = [scene.serve("one"), scene.serve("two")]
    ready = threading.Barrier(ORDERS + 1)

    def pay(number: int) -> float:
        draws = random.Random(seed * ORDERS + number)
        ready.wait()
        time.sleep(number * 0.005)
        order = {"id": f"order-{number}", "to": shop["address"], "amount": UNITS}
        while (status := post(draws.choice(copies), order)) != 200:
            assert status >= 500 or status == 429, f"order {number} was refused with {status}"
            time.sleep(0.2)
        return time.monotonic()

    with ThreadPoolExecutor(ORDERS) as pool:
        orders = [pool.submit(pay, number) for number in range(ORDERS)]
        ready.wait()
        # The outage catches the first orders at each step of their way.
        time.sleep(0.2)
        scene.signal_three(signal.SIGSTOP)
        time.sleep(OUTAGE_S)
        scene.signal_three(signal.SIGCONT)
        whole = time.monotonic()
        waits = sorted(order.result() - whole for order in orders)
    received = scene.wallet("shop", "sync")["spendable"]
    assert received == ORDERS * UNITS, f"the shop has {received} units"
    held_up = sum(wait > 0 for wait in waits)
    return {
        "held_up": held_up,
        "median_s": round(waits[ORDERS // 2], 1),
        "last_s": round(waits[-1], 1),
    }


def main() -> None:
    os.environ["THISTLE_PASSPHRASE"] = ""
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with tempfile.TemporaryDirectory() as folder:
        scene = Scene(Path(sys.argv[1]).resolve() / "thistle", Path(folder))
        try:
            print(json.dumps(measure(scene, int(sys.argv[2]) if sys.argv[2:] else 0)))
        finally:
            scene.close()


if __name__ == "__main__":
    main()
