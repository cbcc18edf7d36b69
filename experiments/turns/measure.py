#!/usr/bin/env python3
"""measure.py LAB LOAD...: a line of node costs for each of `sparse`, `idle` and `busy`. It wants 32 idle cores."""
import json, pathlib, subprocess, sys, time

LAB = sys.argv[1]
LOADS = {
    "sparse": ("--seed 2911 --rate 75 --seconds 20", "--nodes 1000 --rtt-ms 80 --rtt-spread-ms 40"),
    "busy": ("--seed 2912 --rate 6000 --seconds 12", "--nodes 100"),
}


def start(trace, options):
    run = subprocess.Popen([LAB, "run", "-", *options.split()], text=True,
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    run.stdin.write(trace)
    run.stdin.close()
    return run


def report(run):
    return json.loads(run.stdout.read().splitlines()[-1])


def play(shape, options):
    done = report(start(subprocess.check_output([LAB, "trace", "calm", *shape.split()], text=True), options))
    costs = {name: round(done["per_payment"][name]) for name in
             ["node_cpu_us", "wallet_cpu_us", "messages", "fsyncs", "node_turns"]}
    return costs | done["final_ms"] | {name: done[name] for name in ["violations", "payments_final", "node_rss_mib_max"]}


def idle(nodes=200, seconds=11):
    """The fleet waits for one late payment."""
    run = start('{"op":"setup","wallets":2,"balance":5000}\n{"op":"pay","id":1,"at_ms":19000,"from":0,"to":[[1,9]]}\n',
                f"--nodes {nodes}")
    time.sleep(8)
    children = subprocess.check_output(["pgrep", "-P", str(run.pid)], text=True).split()
    used_ns = lambda: sum(int(pathlib.Path(f"/proc/{it}/schedstat").read_text().split()[0]) for it in children)
    before = used_ns()
    time.sleep(seconds)
    return {"ms_per_s": round((used_ns() - before) / 1e6 / nodes / seconds, 3), "violations": report(run)["violations"]}


for load in sys.argv[2:]:
    print(load, json.dumps(idle() if load == "idle" else play(*LOADS[load])), flush=True)
