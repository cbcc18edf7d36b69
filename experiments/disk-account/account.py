#!/usr/bin/env python3
"""account.py DUMP PAYMENTS [EARLIER_DUMP]: the rows of a store by kind, for each payment. `dump.rs` makes the input."""

import collections
import pathlib
import sys
from collections.abc import Iterator

KINDS = ["spend", "slot", "note", "clearance", "admission", "marked", "word"]
TABLES = {2: "log of changes", 3: "cleared ids", 4: "inbox sizes"}


def rows(dump: str) -> Iterator[tuple[int, bytes, bytes]]:
    for line in pathlib.Path(dump).read_text().splitlines():
        table, key, value = line.split(",")
        yield int(table), bytes.fromhex(key), bytes.fromhex(value)


def kind(table: int, key: bytes, value: bytes) -> str:
    if table != 1:
        return TABLES.get(table, f"table {table}")
    if key[32] == 0:
        return (
            "unpacked spend"
            if value[0] < 0x80
            else {0x20: "settle", 0x08: "lead spend", 0: "other spend"}[value[0] & 0x28]
        )
    return "slot with no value" if key[32] == 1 and len(value) < 130 else KINDS[key[32]]


totals: dict[str, list[float]] = collections.defaultdict(lambda: [0, 0, 0])
for sign, dump in zip([1, -1], sys.argv[1::2]):
    for table, key, value in rows(dump):
        for column, amount in enumerate([1, len(key), len(value)]):
            totals[kind(table, key, value)][column] += sign * amount / int(sys.argv[2])
print(f"{'':20}{'rows':>8}{'keys':>8}{'values':>8}")
for name, columns in sorted(totals.items()):
    if columns[0]:
        print(f"{name:20}" + "".join(f"{it:8.2f}" for it in columns))
