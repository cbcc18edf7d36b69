"""Times a trip to a signer beside an ordinary payout: trip.py target/release ROWS.

It needs `thistle` and the example `payout_file`, and starts 7 nodes on loopback.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

NETWORK = "net/network.toml"


def measure(programs: Path, rows: int) -> dict[str, float]:
    figures: dict[str, float] = {}

    def wallet(line: str, name: str = "", given: str = "", before: str = "") -> Any:
        command = [*before.split(), str(programs / "thistle"), "wallet", "--json", *line.split()]
        began, used = time.monotonic(), os.times()
        done = subprocess.run(command, input=given, stdout=subprocess.PIPE, text=True, check=True)
        if name:
            figures[f"{name}_s"] = round(time.monotonic() - began, 2)
            figures[f"{name}_cpu_s"] = round(sum(os.times()[2:4]) - sum(used[2:4]), 2)
        return json.loads(done.stdout)

    with Path("rows.csv").open("w") as file:
        subprocess.run([programs / "examples/payout_file", NETWORK, str(rows)], stdout=file, check=True)
    address = wallet(f"--dir signer create --network {NETWORK}")["address"]
    wallet(f"--dir net/treasury send {address} {10 * rows}")
    wallet(f"--dir desk watch --network {NETWORK}", given=wallet("--dir signer desk-key")["desk_key"])
    wallet("--dir desk payout rows.csv --id 2027-03 --unsigned plan", "plan")
    digest = wallet(f"payout rows.csv --digest --network {NETWORK}", "digest")["digest"]
    one_core = f"taskset -c {min(os.sched_getaffinity(0))}"
    wallet(f"--dir signer sign plan --out signed --yes --digest {digest}", "sign")
    wallet("--dir signer sign plan --out signed --yes", "sign_on_one_core", before=one_core)
    wallet("--dir desk submit signed", "submit")
    assert wallet("--dir desk payout --id 2027-03 --status")["collected"] == rows
    assert wallet("--dir net/treasury payout rows.csv --id 2027-03", "ordinary")["paid"] == rows
    return figures | {f"{name}_bytes": Path(name).stat().st_size for name in ["plan", "signed"]}


def main() -> None:
    programs = Path(sys.argv[1]).resolve()
    os.environ["THISTLE_PASSPHRASE"] = ""
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        command = [str(programs / "thistle"), "devnet", "--nodes", "7", "--dir", "net"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as devnet:
            try:
                assert devnet.stdout and any("ready" in line for line in devnet.stdout)
                print(json.dumps(measure(programs, int(sys.argv[2]))))
            finally:
                devnet.terminate()


if __name__ == "__main__":
    main()
