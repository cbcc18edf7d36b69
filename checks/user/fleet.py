"""The node processes of a devnet, and the faults that strike them."""

import json
import random
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Iterable
from itertools import product

from user.program import Program, wait_for
from user.wires import between

NETWORK = "net/network.toml"
TREASURY = "net/treasury"
SUPPLY_TOKENS = 1_000_000
TICKET_TOKENS = 10
FAULTS = 2


class Fleet:
    def __init__(self, program: Program, draw: random.Random) -> None:
        self._program = program
        self._draw = draw
        self._nodes: dict[int, subprocess.Popen[bytes]] = {}
        self._made = 0

    def found(self, size: int) -> None:
        """Lets `devnet` make the network, then runs its nodes as our own children."""
        log = self._program.folder / "devnet.log"
        terms = [f"--nodes={size}", f"--supply={SUPPLY_TOKENS}", f"--ticket-price={TICKET_TOKENS}"]
        with self._program.start(["devnet", "--dir=net", *terms], log) as devnet:
            try:
                wait_for("the devnet to be ready", lambda: "ready" in log.read_text())
            finally:
                devnet.terminate()
        self._made = size
        self._start(range(size))
        self.settle()

    def close(self) -> None:
        for node in self._nodes.values():
            node.kill()
            node.wait()

    def settle(self) -> None:
        for number in self._nodes:
            self._await_sealed(number)

    def kill(self, count: int | None, for_s: float) -> None:
        victims = self._pick(count)
        self._kill(victims)
        self._hold("kill", victims, for_s)
        self._start(victims)

    def pause(self, count: int | None, for_s: float) -> None:
        victims = self._pick(count)
        for number in victims:
            self._nodes[number].send_signal(signal.SIGSTOP)
        self._hold("pause", victims, for_s)
        for number in victims:
            self._nodes[number].send_signal(signal.SIGCONT)

    def wipe(self, for_s: float) -> None:
        """Waits for calm before and after, as more than f lost disks at once may lose money."""
        self.settle()
        victims = self._pick(FAULTS)
        self._kill(victims)
        for number in victims:
            shutil.rmtree(self._program.folder / _folder(number) / "store")
        self._hold("wipe", victims, for_s)
        self._start(victims)
        self.settle()

    def roll_back(self, by_s: float) -> None:
        """Some nodes return with their disks of `by_s` earlier. Like a wipe, it waits for calm."""
        self.settle()
        victims = self._pick(FAULTS)
        stores = [self._program.folder / _folder(number) / "store" for number in victims]
        self._kill(victims)
        for store in stores:
            shutil.copytree(store, store.with_name("old-store"))
        self._start(victims)
        self.settle()
        time.sleep(by_s)
        self._kill(victims)
        for store in stores:
            shutil.rmtree(store)
            store.with_name("old-store").rename(store)
        self._hold("rollback", victims, 0)
        self._start(victims)
        self.settle()

    def split(self, count: int, wallets: list[str], for_s: float) -> None:
        """Cuts some nodes off from the rest. Each wallet is on one side, or reaches both."""
        victims = self._pick(count)
        sides = [[_folder(n) for n in self._nodes if (n in victims) == is_cut] for is_cut in (True, False)]
        for wallet in wallets:
            self._draw.choice([*sides, []]).append(wallet)
        self._cut("split", between(*sides), for_s)

    def strand(self, wallets: list[str], for_s: float) -> None:
        """Half of the wallets lose all nodes. Of those, some are still heard, and only miss the replies."""
        links = []
        for wallet in self._draw.sample(wallets, len(wallets) // 2):
            deaf = list(product(self.hosts(), [wallet]))
            links += self._draw.choice([deaf, between(self.hosts(), [wallet])])
        self._cut("strand", links, for_s)

    def hosts(self) -> list[str]:
        """With the next node to join."""
        return [_folder(number) for number in range(self._made + 1)]

    def join(self) -> None:
        """The first attempt is killed, which must not cost a second ticket."""
        number, self._made = self._made, self._made + 1
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
            probe.bind(("127.0.0.1", 0))
            listen = f"--listen=127.0.0.1:{probe.getsockname()[1]}"
        command = ["node", "join", f"--dir={_folder(number)}", f"--wallet={TREASURY}", listen]
        about = {"node": number, "price": TICKET_TOKENS * 10**6}
        if self._program.run("join", about, command, self._draw.uniform(0.02, 0.2))["code"]:
            wait_for("a join", lambda: self._program.run("join", about, command)["code"] == 0)
        self._start([number])

    def retire(self) -> None:
        """The seeds stay, since a restore starts from the network file."""
        self.settle()
        number = self._draw.choice([number for number in self._nodes if number > 3 * FAULTS])
        command = ["node", "retire", "--yes", f"--dir={_folder(number)}"]
        self._program.run("retire", {"node": number}, command)
        wait_for(f"node {number} to retire", lambda: self._nodes[number].poll() is not None)
        del self._nodes[number]

    def _pick(self, count: int | None) -> list[int]:
        return self._draw.sample(sorted(self._nodes), count or len(self._nodes))

    def _start(self, numbers: Iterable[int]) -> None:
        for number in numbers:
            log = self._program.folder / _folder(number) / "node.log"
            self._nodes[number] = self._program.start(["node", "run", f"--dir={_folder(number)}"], log)

    def _kill(self, victims: list[int]) -> None:
        for number in victims:
            self._check_alive(number)
            self._nodes[number].kill()
        for number in victims:
            self._nodes[number].wait()

    def _hold(self, fault: str, victims: list[int], for_s: float) -> None:
        start_s = time.monotonic()
        time.sleep(for_s)
        running = len(self._nodes) - len(victims)
        about = {"fault": fault, "nodes": victims, "no_quorum": running < 2 * FAULTS + 1}
        self._program.note("fault", about, start_s)

    def _cut(self, fault: str, links: list[tuple[str, str]], for_s: float) -> None:
        assert self._program.wires
        with self._program.wires.cut(links):
            start_s = time.monotonic()
            time.sleep(for_s)
            self._program.note("fault", {"fault": fault, "links": links, "no_quorum": False}, start_s)

    def _check_alive(self, number: int) -> None:
        if (code := self._nodes[number].poll()) is not None:
            self._program.note("failure", {"what": f"node {number} ended by itself with {code}"})
            self._start([number])

    def _await_sealed(self, number: int) -> None:
        def is_sealed() -> bool:
            self._check_alive(number)
            command = [str(self._program.path), "node", "status", f"--dir={_folder(number)}", "--json"]
            answer = subprocess.run(command, cwd=self._program.folder, capture_output=True)
            if answer.returncode:
                return False
            status = json.loads(answer.stdout)
            return bool(status["phase"] == "member" and status["sealed"] and not status["unsealed"])

        wait_for(f"node {number} to be a sealed member", is_sealed)


def _folder(number: int) -> str:
    return f"net/nodes/{number}"
