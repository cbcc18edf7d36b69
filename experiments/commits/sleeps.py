#!/usr/bin/env python3
"""sleeps.py SECONDS: where the lab's nodes wait for the disk, and what that does. It needs root."""

import sys
import time
from collections import Counter
from pathlib import Path

SKIPPED = (
    "io_schedule",
    "folio_wait_bit",
    "bit_wait",
    "__wait_on_bit",
    "out_of_line",
    "do_syscall",
    "entry_",
    "__x64",
    "vfs_",
    "x64_",
)


def disk() -> list[int]:
    return list(map(int, Path("/sys/block/vda/stat").read_text().split()))


def read(path: Path) -> str:
    try:
        return path.read_text()
    except OSError:
        return ""


processes = [it for it in Path("/proc").glob("[0-9]*") if "lab" in read(it / "comm")]
places: Counter[str] = Counter()
before, end, samples = disk(), time.monotonic() + float(sys.argv[1]), 0
while time.monotonic() < end:
    for process in processes:
        samples += 1
        if ") D " in read(process / "stat"):
            frames = [it.split()[1].split("+")[0] for it in read(process / "stack").splitlines()]
            frames = [it.strip("_")[-18:] for it in frames if not it.startswith(SKIPPED)]
            places["<".join(frames[:3] + frames[3:][-1:])] += 1
    time.sleep(0.1)
rate = [(new - old) / float(sys.argv[1]) for new, old in zip(disk(), before, strict=True)]
print(f"writes/s={rate[4]:.0f} MB/s={rate[6] / 2048:.0f} queue={rate[7] / 1e3:.0f} flushes/s={rate[15]:.0f}")
for place, count in places.most_common(7):
    print(f"{100 * count / samples:.0f}% {place}")
