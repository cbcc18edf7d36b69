"""Three members of one group leave a devnet of 100 for good. Then 100 wallets make 1,500 payments.

Usage: scenario.py PROGRAM EMPTY_FOLDER. It prints a JSON report, and exits 0 only if no new harm was done.
"""

import json
import os
import random
import re
import socket
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

NODES, WALLETS, SERVED, ORDERS_EACH = 100, 100, 20, 15
TOKEN = 10**6
GRANT = 200 * TOKEN
KNOWN_FOR_S, PATIENCE_S = 120, 5
NETWORK = "--network=net/network.toml"
PROGRAM = str(Path(sys.argv[1]).resolve())
T = TypeVar("T")


@dataclass
class Wallet:
    number: int
    address: str = ""
    port: int = 0
    # The key, recipient and amount of each payment that was reported paid.
    paid: list[tuple[str, int, int]] = field(default_factory=list)
    unpaid: list[str] = field(default_factory=list)

    def run(self, *arguments: str) -> tuple[Any, str]:
        return run("wallet", f"--dir=w{self.number}", *arguments)


def run(*arguments: str) -> tuple[Any, str]:
    """The answer, if there is one, and the error, if the command failed."""
    done = subprocess.run(
        [PROGRAM, *arguments, "--json"], stdin=subprocess.DEVNULL, capture_output=True, text=True
    )
    return json.loads(done.stdout or "null"), done.stderr.strip() if done.returncode else ""


def start(*arguments: str, log: str) -> subprocess.Popen[bytes]:
    with open(log, "wb") as file:
        return subprocess.Popen([PROGRAM, *arguments], stdin=subprocess.DEVNULL, stdout=file, stderr=file)


def wait_for(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("the network or a server did not come up")
        time.sleep(0.5)


def each(wallets: list[Wallet], work: Callable[[Wallet], T]) -> list[T]:
    with ThreadPoolExecutor(WALLETS) as pool:
        return list(pool.map(work, wallets))


def status(node: int) -> dict[str, Any]:
    return run("node", "status", f"--dir=net/nodes/{node}")[0] or {}


def share(cells: set[str]) -> float:
    """Of the address space, by sampling: nodes with different views name cells that overlap."""
    pattern = re.compile("|".join(cell.replace("x", ".").rstrip("*") for cell in cells))
    return sum(bool(pattern.match(f"{random.getrandbits(64):064b}")) for _ in range(100_000)) / 100_000


def tokens(units: int) -> str:
    return f"{units // TOKEN}.{units % TOKEN:06}"


def post(wallet: Wallet, order: dict[str, object]) -> tuple[Any, str]:
    token = Path(f"w{wallet.number}/shop/full.token").read_text().strip()
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    request = urllib.request.Request(
        f"http://127.0.0.1:{wallet.port}/v1/payments", json.dumps(order).encode(), headers
    )
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            request, timeout=PATIENCE_S
        ) as answer:
            return json.load(answer), ""
    except urllib.error.HTTPError as error:
        return None, json.load(error)["message"]
    except TimeoutError:
        return None, "no answer in time"


def pay(wallet: Wallet, wallets: list[Wallet]) -> None:
    """A server needs an id for each order. Commands give one to every other."""
    draw = random.Random(wallet.number)
    for order in range(ORDERS_EACH):
        to, units = draw.choice([it for it in wallets if it is not wallet]), draw.randrange(1, 10 * TOKEN)
        if wallet.port:
            answer, error = post(wallet, {"id": f"order-{order}", "to": to.address, "amount": units})
        else:
            named = [f"--id=order-{order}"] * (order % 2)
            answer, error = wallet.run("send", to.address, tokens(units), f"--timeout={PATIENCE_S}", *named)
        if answer:
            wallet.paid.append((answer["keys"][0] if wallet.port else answer["key"], to.number, units))
        else:
            wallet.unpaid.append(re.sub(r"\d[\d.]*", "N", error.removeprefix("error: "))[:90])


def found(running: list[subprocess.Popen[bytes]]) -> list[Wallet]:
    with start("devnet", "--dir=net", f"--nodes={NODES}", log="devnet.log") as devnet:
        try:
            wait_for(lambda: "ready" in Path("devnet.log").read_text())
        finally:
            devnet.terminate()
    running += [
        start("node", "run", f"--dir=net/nodes/{node}", log=f"node{node}.log") for node in range(NODES)
    ]
    for node in range(NODES):
        wait_for(lambda node=node: (it := status(node)).get("sealed") and not it["unsealed"])  # type: ignore[misc]
    wallets = [Wallet(number) for number in range(WALLETS)]
    for wallet in wallets:
        wallet.address = wallet.run("create", NETWORK)[0]["address"]
        assert not run("wallet", "--dir=net/treasury", "send", wallet.address, tokens(GRANT))[1]
    assert all(answer["spendable"] == GRANT for answer, _ in each(wallets, lambda it: it.run("sync")))
    for wallet in wallets[:SERVED]:
        with socket.create_server(("127.0.0.1", 0)) as probe:
            wallet.port = probe.getsockname()[1]
        listen = f"--listen=127.0.0.1:{wallet.port}"
        running.append(
            start("wallet", f"--dir=w{wallet.number}", "serve", listen, log=f"w{wallet.number}.log")
        )
    return wallets


def play(running: list[subprocess.Popen[bytes]]) -> dict[str, Any]:
    wallets = found(running)
    lost = [member["address"] for member in status(NODES // 2)["cells"][0]["members"][:3]]
    for node in range(NODES):
        if any(f'"{address}"' in Path(f"net/nodes/{node}/node.toml").read_text() for address in lost):
            running[node].kill()
    time.sleep(KNOWN_FOR_S)
    assert sum(process.poll() is not None for process in running) == 3
    stalled = {stall["cell"] for node in range(NODES) for stall in status(node).get("stalled", [])}

    started = time.monotonic()
    each(wallets, lambda wallet: pay(wallet, wallets))
    paying_s = time.monotonic() - started
    for server in running[NODES:]:
        server.terminate()
        server.wait()
    each(wallets, lambda it: it.run("sync", "--timeout=35"))
    balances = [answer for answer, _ in each(wallets, lambda it: it.run("balance"))]
    histories = each(wallets, lambda it: json.dumps(it.run("history")[0]))
    paid = [payment for wallet in wallets for payment in wallet.paid]
    owed = [GRANT - sum(units for _, _, units in wallet.paid) for wallet in wallets]
    for _, to, units in paid:
        owed[to] += units

    def move_out(wallet: Wallet) -> int:
        """Tests the word spendable, by spending it."""
        units: int = balances[wallet.number]["spendable"]
        to = wallets[wallet.number - 1].address
        return units if wallet.run("send", to, tokens(units), f"--timeout={PATIENCE_S}")[0] else 0

    with ThreadPoolExecutor(1) as pool:
        audit = pool.submit(run, "audit", NETWORK)
        moved = sum(each(wallets, move_out))
    verdict, audit_error = audit.result()
    return {
        "stalled_share": share(stalled),
        "paying_s": round(paying_s),
        "paid": len(paid),
        "paid_and_never_credited": sum(key not in histories[to] for key, to, _ in paid),
        "unpaid": Counter(reason for wallet in wallets for reason in wallet.unpaid),
        "wrong_balances": sum(
            it["spendable"] + it.get("frozen", 0) != due for it, due in zip(balances, owed, strict=True)
        ),
        "frozen_beside_a_first_coin": sum(it.get("frozen", 0) not in (0, GRANT) for it in balances),
        "with_stalled_records": sum(it.get("has_stalled_records", False) for it in balances),
        "tokens": {
            name: sum(it.get(name, 0) for it in balances) / TOKEN
            for name in ("spendable", "pending", "frozen")
        },
        "spendable_tokens_that_would_not_move": (sum(it["spendable"] for it in balances) - moved) / TOKEN,
        "audit": {name: verdict[name] for name in ("verdict", "faults", "unverified")}
        if verdict
        else audit_error[-120:],
    }


def main() -> int:
    os.chdir(sys.argv[2])
    os.environ["THISTLE_PASSPHRASE"] = ""
    running: list[subprocess.Popen[bytes]] = []
    try:
        report = play(running)
    finally:
        for process in running:
            process.kill()
            process.wait()
    print(json.dumps(report, indent=2))
    harms = (
        "paid_and_never_credited",
        "wrong_balances",
        "frozen_beside_a_first_coin",
        "spendable_tokens_that_would_not_move",
    )
    return int(any(report[harm] for harm in harms) or report["paid"] < 0.85 * WALLETS * ORDERS_EACH)


if __name__ == "__main__":
    sys.exit(main())
