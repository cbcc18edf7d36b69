#!/usr/bin/env python3
"""Copies of two wallets, in two releases, pay the same ids while their network goes to level 2.

Usage: duel.py OLD_PROGRAM NEW_PROGRAM EMPTY_FOLDER

Commands are killed at random, and nodes are frozen. Each answer goes to `record.jsonl`.
"""

import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any

OLD, NEW, ROOT = sys.argv[1], sys.argv[2], Path(sys.argv[3])
NODES = 10
NETWORK = ["--network", "net/network.toml"]
# Each folder's program. Its first word is the release that created the wallet.
PAYERS = {
    "old-a": OLD,
    "old-b": NEW,
    "old-c": NEW,
    "new-a": NEW,
    "new-b": NEW,
    "new-c": NEW,
    "new-d": OLD,
}
WATCHERS = {"old-v": OLD, "old-w": NEW, "new-v": OLD, "new-w": NEW}
FOLDERS = PAYERS | WATCHERS
FUNDS = 1000

record: list[dict[str, Any]] = []
phase = "level 1"
unpaid = {"old": 0, "new": 0}
is_over = threading.Event()


def wallet(program: str, folder: str, *words: str, stdin: str = "") -> Any:
    command = [program, "wallet", "--dir", folder, "--json", *words]
    done = subprocess.run(
        command, input=stdin, capture_output=True, text=True, check=False
    )
    assert done.returncode == 0, (command, done.stdout, done.stderr)
    return json.loads(done.stdout)


def start_network(program: str) -> subprocess.Popen[str]:
    command = [program, "devnet", "--nodes", str(NODES), "--dir", "net"]
    network = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    assert network.stdout and "ready" in network.stdout.readline()
    return network


def level() -> int:
    status = subprocess.check_output(
        [NEW, "node", "status", "--dir", "net/nodes/0", "--json"]
    )
    return int(json.loads(status)["level"]["active"])


def keep_busy(folder: str, payee: str) -> None:
    owner = folder[:3]
    while not is_over.wait(random.uniform(0, 0.3)):
        number, words = unpaid[owner], ["sync"]
        if folder in PAYERS and random.random() < 0.85:
            name = f"{owner}-{number}"
            words = ["send", payee, "1", "--id", name, "--memo", name]
        command = [FOLDERS[folder], "wallet", "--dir", folder, "--json", *words]
        run = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        try:
            run.wait(random.uniform(0.005, 0.15) if random.random() < 0.3 else 90)
        except subprocess.TimeoutExpired:
            run.kill()
        said = run.communicate()[0]
        answer = {
            "folder": folder,
            "words": words,
            "code": run.returncode,
            "said": said,
        }
        record.append(answer | {"phase": phase})
        if run.returncode == 0 and words[0] == "send":
            unpaid[owner] = max(unpaid[owner], min(number + 1, FUNDS - 1))


def freeze_nodes(network: subprocess.Popen[str], seconds: float) -> None:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        nodes = subprocess.check_output(["pgrep", "-P", str(network.pid)]).split()
        frozen = [
            int(node) for node in random.sample(nodes, random.choice([1, 2, 2, 3]))
        ]
        for sent in (signal.SIGSTOP, signal.SIGCONT):
            for node in frozen:
                os.kill(node, sent)
            time.sleep(random.uniform(0.2, 1.5))


def make_wallets() -> dict[str, str]:
    seed_words = {}
    for owner, program in [("old", OLD), ("new", NEW)]:
        first = f"{owner}-a"
        made = wallet(program, first, "create", *NETWORK)
        view_key = wallet(program, first, "view-key")["view_key"]
        for _ in range(4):
            wallet(OLD, "net/treasury", "send", made["address"], str(FUNDS // 4))
        wallet(program, first, "sync")
        for folder, other in FOLDERS.items():
            if folder in WATCHERS and folder.startswith(owner):
                wallet(other, folder, "watch", *NETWORK, stdin=view_key)
            elif folder != first and folder.startswith(owner):
                wallet(other, folder, "restore", *NETWORK, stdin=made["seed_words"])
        seed_words[owner] = made["seed_words"]
    return seed_words


def check() -> None:
    for key, count in sorted(
        Counter((a["folder"], a["phase"], a["code"]) for a in record).items()
    ):
        print(*key, count)
    errors = Counter(
        (a["folder"], a["said"].splitlines()[-1]) for a in record if a["code"] > 0
    )
    for error, count in errors.items():
        print(count, *error)
    working = [
        folder for folder in FOLDERS if folder[:3] == "old" or FOLDERS[folder] == NEW
    ]
    for folder in working:
        wallet(FOLDERS[folder], folder, "sync")
    wallet(NEW, "payee", "sync")
    paid = Counter(entry["memo"] for entry in wallet(NEW, "payee", "history"))
    assert set(paid.values()) == {1}, "an id paid twice"
    told = [a for a in record if a["code"] == 0 and a["words"][0] == "send"]
    assert all(a["words"][-1] in paid for a in told), (
        "a reported payment did not arrive"
    )
    for folder in working:
        spent = sum(memo.startswith(folder[:3]) for memo in paid)
        balance = wallet(FOLDERS[folder], folder, "sync")["spendable"]
        assert balance == (FUNDS - spent) * 10**6, f"{folder} has a wrong balance"
        kinds = Counter(
            entry["kind"] for entry in wallet(FOLDERS[folder], folder, "history")
        )
        assert kinds == {"received": 4, "sent": spent}, (folder, kinds)
    subprocess.run([NEW, "audit", *NETWORK], check=True)
    print(f"{len(paid)} payments, each once, from {len(record)} commands")


def main() -> None:
    global phase
    os.chdir(ROOT)
    os.environ["THISTLE_PASSPHRASE"] = ""
    network = start_network(OLD)
    try:
        seed_words = make_wallets()
        payee = wallet(NEW, "payee", "create", *NETWORK)["address"]
        threads = [
            threading.Thread(target=keep_busy, args=(it, payee)) for it in FOLDERS
        ]
        for thread in threads:
            thread.start()
        freeze_nodes(network, 25)
        phase = "switching"
        network.terminate()
        network.wait()
        network = start_network(NEW)
        while level() < 2:
            time.sleep(1)
        phase = "level 2"
        # A folder that was refused at level 1 tries nothing abridged for a day, but a new one does.
        for folder in ["old-e", "old-f", "new-e", "new-f", "new-g"]:
            FOLDERS[folder] = PAYERS[folder] = NEW
            maker = OLD if folder == "old-e" else NEW
            wallet(maker, folder, "restore", *NETWORK, stdin=seed_words[folder[:3]])
            threads.append(threading.Thread(target=keep_busy, args=(folder, payee)))
            threads[-1].start()
        freeze_nodes(network, 70)
        is_over.set()
        for thread in threads:
            thread.join()
        check()
    finally:
        is_over.set()
        Path("record.jsonl").write_text(
            "".join(json.dumps(answer) + "\n" for answer in record)
        )
        network.terminate()


main()
