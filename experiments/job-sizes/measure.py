#!/usr/bin/env python3
"""Times each command on histories of several sizes: measure.py THISTLE PAYMENTS...

Each size gets a new devnet, whose treasury pays a served shop that many rows. Every answer is checked.
"""

import contextlib
import json
import os
import random
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request

PROGRAM = os.path.abspath(sys.argv[1])
ROWS_PER_FILE = 100_000
os.environ["THISTLE_PASSPHRASE"] = "example"


@contextlib.contextmanager
def running(*arguments):
    """Gives the first JSON value that the program prints."""
    with subprocess.Popen([PROGRAM, *arguments, "--json"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as child:
        try:
            text = b""
            for line in child.stdout:
                text += line
                if text.count(b"{") == text.count(b"}") > 0:
                    break
            yield json.loads(text)
        finally:
            child.terminate()


def run(*arguments, name=None, given=""):
    with tempfile.TemporaryFile() as output, tempfile.TemporaryFile() as errors:
        start = time.monotonic()
        # A child's peak counts the memory of the process that forked it, so a small one does.
        command = ["/usr/bin/time", "-o", "usage", "-f", "%U %S %M", PROGRAM, *arguments, "--json"]
        code = subprocess.run(command, input=given.encode(), stdout=output, stderr=errors).returncode
        errors.seek(0)
        assert code == 0, (arguments, errors.read()[-1000:])
        if name:
            user, system, kib = map(float, open("usage").read().split())
            print(f"  {name:18}{time.monotonic() - start:7.2f} s{user + system:7.2f} s CPU{kib / 1024:6.0f} MiB", flush=True)
        output.seek(0)
        return json.load(output)


def measure(payments):
    network = ["--network", "net/network.toml"]
    wallet = lambda folder, *rest, **options: run("wallet", "--dir", folder, *rest, **options)
    payer, shop = (wallet(folder, "create", *network) for folder in ("payer", "shop"))
    wallet("net/treasury", "send", payer["address"], "100000000")
    wallet("payer", "sync")
    amounts = [random.randrange(1, 100) for _ in range(payments)]
    total = sum(amounts) * 10**6
    with running("wallet", "--dir", "shop", "serve", "--listen", "127.0.0.1:0") as server:
        for first in range(0, payments, ROWS_PER_FILE):
            with open("rows.csv", "w") as rows:
                print("address,amount,memo", file=rows)
                for row in range(first, min(payments, first + ROWS_PER_FILE)):
                    print(f"{shop['address']},{amounts[row]},row {row}", file=rows)
            wallet("payer", "payout", "rows.csv", "--id", f"from {first}", "--results", f"{first}.csv", "--again", "--timeout", "900", name="payout")
        headers = {"authorization": "Bearer " + open("shop/shop/full.token").read().strip()}
        ask = urllib.request.Request(server["url"] + "/v1/balance", headers=headers)
        while json.load(urllib.request.urlopen(ask))["spendable"] != total:
            time.sleep(0.2)
    assert wallet("shop", "sync", name="sync")["spendable"] == total
    assert wallet("shop", "sync", name="idle sync")["spendable"] == total
    assert wallet("shop", "balance", name="balance")["spendable"] == total
    for folder, made, held in (("payer", payer, 10**14 - total), ("shop", shop, total)):
        history = wallet(folder, "history", name=f"history, {folder}")
        assert len(history["entries"] if isinstance(history, dict) else history) == payments + (folder == "payer")
        words = made["seed_words"]
        words = words if isinstance(words, str) else " ".join(words)
        restored = wallet(folder + "2", "restore", *network, name=f"restore, {folder}", given=words)
        assert wallet(folder + "2", "balance")["spendable"] == held, restored
    wallet("shop", "verify", "--to-genesis", name="verify")
    run("audit", *network, name="audit")
    with socket.socket(type=socket.SOCK_DGRAM) as free:
        free.bind(("127.0.0.1", 0))
        listen = f"127.0.0.1:{free.getsockname()[1]}"
    run("node", "join", "--dir", "joiner", "--wallet", "shop", "--listen", listen, name="join")


for size in map(int, sys.argv[2:]):
    print(f"{size} payments", flush=True)
    with tempfile.TemporaryDirectory() as scratch, contextlib.chdir(scratch), running("devnet", "--dir", "net"):
        measure(size)
