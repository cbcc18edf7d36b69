"""A devnet in a temporary folder, with commands and servers to time."""

import contextlib
import http.client
import itertools
import json
import math
import os
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

NETWORK = ("--network", "net/network.toml")
TREASURY = "net/treasury"
TOKEN = 10**6
os.environ["THISTLE_PASSPHRASE"] = ""


@dataclass
class Run:
    """A command that has ended well."""

    output: str
    seconds: float
    cpu_seconds: float
    peak_mib: float

    def json(self) -> Any:
        return json.loads(self.output)

    def __str__(self) -> str:
        return f"{self.seconds:.2f} s, {self.cpu_seconds:.2f} s of CPU, {self.peak_mib:.0f} MiB"


class Server:
    def __init__(self, folder: str, pid: int, url: str) -> None:
        self.pid = pid
        self.host = url.split("/")[2]
        self.token = Path(folder, "shop/full.token").read_text().strip()

    def text(self, path: str, body: Any = None) -> str:
        """With a body it is a POST. A string goes as CSV."""
        kind = "text/csv" if isinstance(body, str) else "application/json"
        headers = {"Authorization": "Bearer " + self.token, "Content-Type": kind}
        data = body if body is None or isinstance(body, str) else json.dumps(body)
        with contextlib.closing(http.client.HTTPConnection(self.host, timeout=120)) as link:
            link.request("GET" if body is None else "POST", path, data, headers)
            answer = link.getresponse()
            text = answer.read().decode()
        if answer.status >= 300:
            raise RuntimeError(f"{path}: {answer.status} {text[:300]}")
        return text

    def ask(self, path: str, body: Any = None) -> Any:
        return json.loads(self.text(path, body))

    def await_balance(self, units: int) -> None:
        while not ((it := self.ask("/v1/balance"))["complete"] and it["spendable"] == units):
            time.sleep(0.2)

    def mib(self) -> int:
        """The resident memory that is no file's."""
        lines = Path(f"/proc/{self.pid}/status").read_text().splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith("RssAnon")) // 1024

    def cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


class Thistle:
    def __init__(self, program: str) -> None:
        self.program = os.path.abspath(program)

    @contextlib.contextmanager
    def running(self, *arguments: str) -> Iterator[tuple[int, Any]]:
        """Gives the process's id, and the first JSON value that it prints."""
        command = [self.program, *arguments, "--json"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as child:
            try:
                text = b""
                for line in child.stdout or ():
                    text += line
                    if text.count(b"{") == text.count(b"}") > 0:
                        break
                yield child.pid, json.loads(text)
            finally:
                child.terminate()

    @contextlib.contextmanager
    def devnet(self) -> Iterator[None]:
        """Works in a new folder, with 7 nodes."""
        with (
            tempfile.TemporaryDirectory() as scratch,
            contextlib.chdir(scratch),
            self.running("devnet", "--nodes", "7", "--dir", "net"),
        ):
            yield

    @contextlib.contextmanager
    def serve(self, folder: str) -> Iterator[Server]:
        with self.running("wallet", "--dir", folder, "serve", "--listen", "127.0.0.1:0") as (pid, said):
            yield Server(folder, pid, said["url"])

    def wallet(self, folder: str, *arguments: str, given: str = "", as_json: bool = True) -> Run:
        # A child's peak counts the memory of the process that forked it, so a small one does.
        timer = ["/usr/bin/time", "-o", "usage", "-f", "%U %S %M"]
        command = [*timer, self.program, "wallet", "--dir", folder, *arguments, *["--json"] * as_json]
        start = time.monotonic()
        done = subprocess.run(command, input=given, capture_output=True, text=True, check=False)
        seconds = time.monotonic() - start
        if done.returncode:
            raise RuntimeError(f"{arguments} after {seconds:.0f} s: {done.stderr[-1000:]}")
        user, system, kib = map(float, Path("usage").read_text().split())
        return Run(done.stdout, seconds, user + system, kib / 1024)

    def create(self, folder: str, tokens: int = 0) -> tuple[str, str]:
        """Gives the address and the seed words."""
        made = self.wallet(folder, "create", *NETWORK).json()
        if tokens:
            self.wallet(TREASURY, "send", made["address"], str(tokens))
            self.wallet(folder, "sync")
        return made["address"], made["seed_words"]

    def watch(self, folder: str, owner: str) -> None:
        self.wallet(folder, "watch", *NETWORK, given=self.wallet(owner, "view-key").json()["view_key"])

    def pay_out(self, folder: str, name: str, addresses: Iterable[str]) -> Run:
        """Pays each address one token."""
        Path("rows.csv").write_text(rows(name, addresses))
        options = ("--id", name, "--results", f"{name}.csv", "--again", "--timeout", "1800")
        return self.wallet(folder, "payout", "rows.csv", *options)


def rows(name: str, addresses: Iterable[str]) -> str:
    return "address,amount,memo\n" + "".join(f"{to},1,{name} {row}\n" for row, to in enumerate(addresses))


def median_ms(call: Callable[[], object], times: int = 9) -> float:
    """It pauses between calls, since a wallet spaces its looks at the network."""
    took = []
    for _ in range(times):
        time.sleep(0.05)
        start = time.monotonic()
        call()
        took.append(1000 * (time.monotonic() - start))
    return statistics.median(took)


def strangers(like: str, count: int) -> list[str]:
    """So many addresses that nobody owns, on the network of this one."""
    letters, prime = "qpzry9x8gf2tvdw0s3jn54khce6mua7l", 2**255 - 19
    curve = -121665 * pow(121666, -1, prime)

    def is_point(y: int) -> bool:
        return pow((y * y - 1) * (curve * y * y + 1), prime // 2, prime) == 1

    def encode(number: int) -> str:
        digits = [number >> 5 * at & 31 for at in reversed(range(112))]
        check = 1
        for digit in [ord(it) >> 5 for it in "thistle"] + [0] + [ord(it) & 31 for it in "thistle"] + digits + [0] * 6:
            top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ digit
            for bit, term in enumerate((0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)):
                check ^= term * (top >> bit & 1)
        digits += [(check ^ 0x2BC830A3) >> 5 * at & 31 for at in reversed(range(6))]
        return "thistle1" + "".join(letters[it] for it in digits)

    network = sum(letters.index(it) << 5 * at for at, it in enumerate(reversed(like[8:-6]))) >> 512 << 512
    ys = filter(is_point, (random.randrange(prime) for _ in itertools.count()))
    keys = [int.from_bytes(y.to_bytes(32, "little")) for y in itertools.islice(ys, math.isqrt(count) + 1)]
    pairs = itertools.islice(itertools.product(keys, keys), count)
    return [encode(network | scan << 256 | spend) for scan, spend in pairs]
