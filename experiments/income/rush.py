#!/usr/bin/env python3
"""Plays calm traffic, and then the same with cheats and a busiest shop that also pays: rush.py LAB SEED"""

import json
import subprocess
import sys

LAB, SEED = sys.argv[1:]


def call(words: str, stdin: str = "") -> list[str]:
    done = subprocess.run([LAB, *words.split()], input=stdin, capture_output=True, text=True, check=False)
    return done.stdout.splitlines()


for name, kinds in (("calm", ("setup", "pay")), ("rush", ("setup", "pay", "double_spend"))):
    lines = [json.loads(it) for it in call(f"trace peak --seed {SEED} --rate 400 --seconds 12")]
    lines = [it for it in lines if it["op"] in kinds]
    for line in lines[1::10] if name == "rush" else []:
        if line["op"] == "pay" and line["to"][0][0] != 0 and line["to"][0][1] < 10**9:
            line["from"] = 0
    trace = "".join(json.dumps(it) + "\n" for it in lines)
    report = json.loads(call("run - --nodes 100 --rtt-ms 80 --check-s 2", trace)[-1])
    print(name, "violations", report["violations"], report["final_ms"], report["per_payment"]["messages"])
