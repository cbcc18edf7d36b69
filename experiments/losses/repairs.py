#!/usr/bin/env python3
"""repairs.py HISTORY: when each repair of a run began, its cause, and the seconds that it took."""

import json
import sys

with open(sys.argv[1]) as history:
    repairs = [json.loads(it) for it in history if '"repair"' in it[:30]]
first_us = min(it["from_us"] for it in repairs)
for it in sorted(repairs, key=lambda it: it["from_us"]):
    print(f"{(it['from_us'] - first_us) / 1e6:.0f} {it['cause']} {(it['until_us'] - it['from_us']) / 1e6:.0f}", end="; ")
