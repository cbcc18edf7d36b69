"""Times payments made one after another through `send`, `serve` and a handle, and counts their fsyncs.

Usage: measure.py FOLDER...  Each folder holds `thistle`, and `time_pay` if that build has a handle.
Build `time_pay.rs` as an example of `thistle-embed`. It needs strace.
"""

import http.client
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

COUNT = 60
ROUNDS = 3


def run(*words: str) -> str:
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout


def send(programs: Path, prefix: list[str], payer: str, to: str) -> list[float]:
    waits = []
    for number in range(COUNT):
        start = time.monotonic()
        run(*prefix, f"{programs}/thistle", "wallet", "--dir", payer, "send", to, "0.000001", "--id", f"id-{number}")
        waits.append(time.monotonic() - start)
    return waits


def serve(programs: Path, prefix: list[str], payer: str, to: str) -> list[float]:
    words = [*prefix, f"{programs}/thistle", "wallet", "--dir", payer, "serve", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True, start_new_session=True) as server:
        assert server.stdout
        connection = http.client.HTTPConnection(server.stdout.readline().split("//")[1].strip())
        token = Path(payer, "shop/full.token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        waits = []
        try:
            for number in range(COUNT):
                start = time.monotonic()
                connection.request("POST", "/v1/payments", json.dumps({"id": f"id-{number}", "to": to, "amount": 1}), headers)
                assert json.load(connection.getresponse())["repeated"] is False
                waits.append(time.monotonic() - start)
        finally:
            os.killpg(server.pid, signal.SIGTERM)
    return waits


def handle(programs: Path, prefix: list[str], payer: str, to: str) -> list[float]:
    return [float(line) for line in run(*prefix, f"{programs}/time_pay", payer, to, str(COUNT)).split()]


def measure(programs: Path, is_traced: bool) -> None:
    def wallet(name: str, *words: str) -> dict[str, object]:
        return dict(json.loads(run(f"{programs}/thistle", "wallet", "--json", "--dir", name, *words)))

    def create(name: str) -> str:
        return str(wallet(name, "create", "--network", "net/network.toml")["address"])

    words = [f"{programs}/thistle", "devnet", "--nodes", "7", "--dir", "net"]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as devnet:
        assert devnet.stdout and "ready" in devnet.stdout.readline()
        try:
            for way in [send, serve] + [handle] * (programs / "time_pay").exists():
                name = way.__name__
                to = create(f"{name}-shop")
                wallet("net/treasury", "send", create(name), "10")
                wallet(name, "sync")
                trace = ["strace", "--seccomp-bpf", "-fAo", f"{name}.trace", "-e", "fsync,fdatasync"]
                waits = way(programs, trace if is_traced else [], name, to)
                assert wallet(f"{name}-shop", "sync")["spendable"] == COUNT
                if is_traced:
                    print(programs.name, name, f"{Path(f'{name}.trace').read_text().count('sync(') / COUNT:.2f} fsyncs")
                else:
                    print(programs.name, name, f"p50 {statistics.median(waits) * 1000:.1f} ms", flush=True)
        finally:
            devnet.terminate()


os.environ["THISTLE_PASSPHRASE"] = ""
builds = [Path(folder).resolve() for folder in sys.argv[1:]]
for turn in range(ROUNDS + 1):
    for build in builds:
        with tempfile.TemporaryDirectory() as scratch:
            os.chdir(scratch)
            measure(build, turn == ROUNDS)
