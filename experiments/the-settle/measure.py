#!/usr/bin/env python3
"""Plays the named loads on the programs in a folder, and prints a line for each: measure.py FOLDER LOAD..."""

import csv
import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BIN = Path(sys.argv[1]).resolve()
ROWS = 40_000


def call(program, words, stdin=None):
    return subprocess.run([BIN / program, *words.split()], input=stdin, capture_output=True, text=True, timeout=200)


def calm(seed, rate, seconds):
    return trace(f"calm --seed {seed} --rate {rate} --seconds {seconds}")


def trace(words):
    return [json.loads(line) for line in call("thistle-lab", f"trace {words}").stdout.splitlines()]


def pay(at_ms, payer, to, **more):
    return {"op": "pay", "at_ms": at_ms, "from": payer, "to": to, **more}


def made(wallets, rich, payments):
    setup = {"op": "setup", "wallets": wallets, "balance": 0, "balances": {str(it): 10**12 for it in rich}}
    return [setup] + [{"id": index, **it} for index, it in enumerate(payments)]


def small_coins():
    """20 wallets each receive 30 coins, and then pay nearly all of them at once."""
    receipts = [pay(5 * it, 20 + it, [[it % 20, 1000]]) for it in range(600)]
    lines = made(640, range(20, 620), receipts + [pay(5000 + 100 * it, it, [[620 + it, 29_500]]) for it in range(20)])
    return lines[:601] + [{"op": "stage", "at_ms": 4900, "name": "timed"}] + lines[601:]


def chain():
    """Ten sums are each handed on whole 20 times, as soon as they are final."""
    links = [pay(0, it, [[it + 10, 10**12]], **({"after": it - 10} if it >= 10 else {})) for it in range(200)]
    return made(210, range(10), links)


def change():
    """Ten wallets of one coin each owe ten payments, 50 ms apart, of a twelfth of it."""
    return made(110, range(10), [pay(5 * it, it % 10, [[10 + it, 10**12 // 12]]) for it in range(100)])


def sleepy():
    """Each recipient comes online only a second after it is paid."""
    return made(400, range(200), [pay(25 * it, it, [[200 + it, 1000]], claim_after_ms=1000) for it in range(200)])


def payroll():
    batches = [[[1 + first + it, 1000] for it in range(500)] for first in range(0, ROWS, 500)]
    return made(ROWS + 1, [0], [pay(0, 0, to, claim_after_ms=12_000) for to in batches])


def waits(of):
    return "/".join("-" if of[it] is None else f"{of[it]:.0f}" for it in ("p50", "p99", "p999", "max"))


def play(lines, options, kinds=False):
    done = call("thistle-lab", f"run - --rtt-ms 80 {options}", "".join(json.dumps(it) + "\n" for it in lines))
    if done.returncode > 1:
        return f"failed: {done.stderr[-100:]}"
    report = json.loads(done.stdout.splitlines()[-1])
    timed = next((it for it in report.get("stages", []) if it.get("name") == "timed"), report)
    cost = timed["per_payment"]
    words = [
        f"v={report.get('violations_by_rule', report['violations'])}",
        f"{report['payments_final']}/{report['payments_offered']} {waits(timed['final_ms'])}",
        f"saved={report['saved_ms']['p50']:.0f}/{report['saved_ms']['max']:.0f} m={cost['messages']:.0f}",
    ]
    if kinds:
        words += [f"KB={cost['bytes'] / 1e3:.0f} cpu={cost['node_cpu_us'] / 1e3:.1f}+{cost['wallet_cpu_us'] / 1e3:.1f}"]
        upkeep = 0
        for kind, count in cost["messages_by_kind"].items():
            side, _, name = kind.partition(".")
            if side not in ("Request", "Reply"):
                upkeep += count
            elif count >= 0.3:
                words += [f"{'>' if side == 'Request' else '<'}{name[:5]}{count:g}"]
        words += [f"upkeep={upkeep:.1f}"]
    if report["burn_s_max"] is not None:
        words += ["p99s=" + ",".join(f"{it['final_ms']['p99'] or 0:.0f}" for it in report["series"] if it["final_ms"])]
        words += [f"burn={report['burn_s_max']} repair={report['repair_s_max']}"]
    for name, it in (report.get("real_wallets") or {}).get("ms", {}).items():
        words += [f"{name.removeprefix('post_')[:7]}={it['p50']:.0f}/{it['max']:.0f}"]
    return " ".join(words)


def payout_command():
    """The product's own command on a devnet with no delay, and then the proofs of 20 rows."""
    with tempfile.TemporaryDirectory() as folder:
        network, wallet = f"{folder}/net/network.toml", f"wallet --dir {folder}/net/treasury"
        quiet = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        with subprocess.Popen([BIN / "thistle", "devnet", "--json", "--dir", f"{folder}/net"], **quiet) as devnet:
            try:
                devnet.stdout.readline()
                Path(folder, "rows.csv").write_text(call("examples/payout_file", f"{network} {ROWS}").stdout)
                start = time.monotonic()
                call("thistle", f"{wallet} payout {folder}/rows.csv --id pay --results {folder}/results.csv")
                seconds = time.monotonic() - start
                rows = csv.DictReader(Path(folder, "results.csv").read_text().splitlines())
                paid = [it for it in rows if it["status"] == "paid"]

                def passes(row):
                    proof = call("thistle", f"{wallet} prove {row['key']}").stdout
                    check = f"wallet check-proof --network {network} --to {row['address']} {proof}"
                    return call("thistle", check).returncode == 0

                sample = [passes(it) for it in paid[:: ROWS // 20 + 1]]
                return f"{len(paid)} paid in {seconds:.1f} s, proofs {sum(sample)}/{len(sample)}"
            finally:
                devnet.terminate()


def reported(words):
    return json.loads(call("thistle-lab", words).stdout.splitlines()[-1])


def saturate(options):
    it = reported(f"saturate --nodes 7 --seconds 5 {options}")
    shares = {name: share for name, share in (it.get("offered") or {}).items() if name.startswith("share")}
    return f"v={it['violations']} {it['spends_per_s']:.0f}/s cpu_us={it['node_cpu_us_per_spend']:.0f} {shares}"


def shop(seconds):
    it = reported(f"shop --rate 3000 --seconds {seconds} --nodes 40 --rtt-ms 80")
    rate = it.get("sent_per_s") or it["received_per_s"]
    tenths = ",".join(f"{median:.0f}" for median, _ in it.get("final_ms_by_tenth", []))
    more = f"tenths={tenths} incomplete={it.get('incomplete_balances')}"
    return f"v={it['violations']} {it['payments_offered']} {rate:.0f}/s {waits(it['final_ms'])} {more}"


def walk(spends):
    report = reported(f"walk --spends {spends}")
    checks = ",".join(f"{it['ms']['p50']:.2f}" for it in report["cold_checks"])
    runs = (f"{it['name']}@{it['rtt_ms']}={it['seconds']}s/{it['spends_read']}" for it in report["runs"])
    return f"v={report['violations']} checks={checks} " + ", ".join(runs)


LOADS = {
    "saturate": lambda: saturate(""),
    "overload": lambda: saturate("--offer 2"),
    "shop": lambda: shop(20),
    "walk": lambda: walk(100_000),
    "peak": lambda: play(trace("peak --seed 720"), "--nodes 200", kinds=True),
    "short": lambda: play(trace("peak --seed 721 --seconds 30"), "--nodes 200 --check-s 5", kinds=True),
    "half": lambda: play(trace("peak --seed 722 --seconds 30 --rate 400"), "--nodes 200 --check-s 5"),
    "real": lambda: play(calm(761, 25, 25), "--nodes 300 --real-wallets"),
    "payroll": lambda: play(payroll(), "--nodes 100 --check-s 2"),
    "payout": payout_command,
    "f2": lambda: play(calm(770, 100, 10), "--nodes 100 -f 2", kinds=True),
    "f4": lambda: play(calm(770, 100, 10), "--nodes 100 -f 4", kinds=True),
    "coins": lambda: play(small_coins(), "--nodes 60 --threads 4"),
    "chain": lambda: play(chain(), "--nodes 60 --threads 4"),
    "change": lambda: play(change(), "--nodes 60 --threads 4"),
    "sleepy": lambda: play(sleepy(), "--nodes 60 --threads 4"),
    "spread": lambda: play(calm(771, 50, 8), "--nodes 60 --threads 4 --rtt-spread-ms 60"),
    "light": lambda: play(calm(772, 25, 15), "--nodes 60 --threads 2", kinds=True),
}


def line(name):
    try:
        return f"{name} {LOADS[name]()}"
    except Exception as error:  # One load's failure must not cost the figures of the rest.
        return f"{name} failed: {error!r:.100}"


if __name__ == "__main__":
    for together in sys.argv[2:]:
        with ThreadPoolExecutor() as pool:
            print(*pool.map(line, together.split("+")), sep="\n", flush=True)
