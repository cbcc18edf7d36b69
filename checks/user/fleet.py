"""The node processes of a devnet, and the faults that strike them."""

import json
import random
import shutil
import signal
import socket
import subprocess
import time
import tomllib
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import product
from pathlib import Path
from typing import Any

from user.program import ENVIRONMENT, Program, wait_for
from user.wires import between

NETWORK = "net/network.toml"
AUDIT = ["audit", f"--network={NETWORK}"]
TREASURY = "net/treasury"
SUPPLY_TOKENS = 1_000_000
TICKET_TOKENS = 10
TERMS = [f"--supply={SUPPLY_TOKENS}", f"--ticket-price={TICKET_TOKENS}"]
EXPECTED = "--expect-nodes=7"
FAULTS = 2
NAMED_SEEDS = 7
FIRST_NAMED_PORT = 7300
STRAGGLERS_ONE_IN = 8
"""A small network is nearly ready for the next level when no greater share is behind."""


class Fleet:
    def __init__(self, program: Program, draw: random.Random) -> None:
        self._program = program
        self._draw = draw
        self._nodes: dict[int, subprocess.Popen[bytes]] = {}
        self._made = 0
        self._keys: dict[int, str] = {}
        self._liars: list[int] = []
        self._kept: list[int] = []

    def found(self, size: int, *options: str) -> None:
        """Lets `devnet` make the network, then runs its nodes as our own children."""
        log = self._program.folder / "devnet.log"
        command = ["devnet", "--dir=net", f"--nodes={size}", *TERMS, *options]
        with self._program.start(command, log) as devnet:
            try:
                wait_for("the devnet to be ready", lambda: "ready" in log.read_text())
            finally:
                devnet.terminate()
        self._made = size
        self._start(range(size))
        self.settle()

    def found_by_hand(self, size: int) -> None:
        """As founders would, who each keep an image of a store that has never run. Its ports are fixed."""
        folder = self._program.folder
        listens = [f"--listen=127.0.0.1:{FIRST_NAMED_PORT + number}" for number in range(size)]
        entries = [self._operate("node", "init", f"--dir=nodes/{n}", at) for n, at in enumerate(listens)]
        (folder / "founders.toml").write_text("\n".join(entries))
        self._operate("genesis", "--founders=founders.toml", "--dir=net", *TERMS, EXPECTED)
        (folder / "nodes").rename(folder / "net/nodes")
        for number in range(size):
            self._operate("node", "found", f"--dir={_folder(number)}", f"--network={NETWORK}")
            shutil.copytree(self._path(number) / "store", self._path(number) / "first-store")
        self._made = size
        self._start(range(size))
        self.settle()

    def publish_names(self) -> None:
        """Its ports are fixed, so the run needs a namespace."""
        named = self._pick(NAMED_SEEDS)
        self._kill(named)
        with (self._program.folder / "names.toml").open("w") as names:
            for port, number in enumerate(named, FIRST_NAMED_PORT):
                names.write(self._operate("node", "seed", f"--dir={_folder(number)}", f"localhost:{port}"))
        self._start(named)
        self.settle()
        command = ["network", f"--from={NETWORK}", "--names=names.toml", f"--out={NETWORK}"]
        self._program.run("network", {"last": True}, command)
        for number in self._nodes:
            shutil.copy(self._program.folder / NETWORK, self._path(number) / "new.toml")
            (self._path(number) / "new.toml").rename(self._path(number) / "network.toml")

    def hand_on_name(self, leaver: int) -> None:
        """To the newest node."""
        if (key := self._path(leaver) / "seed.key").exists():
            heir = self._made - 1
            self._kill([heir])
            key.rename(self._path(heir) / key.name)
            self._hold("kill", [heir], 0)
            self._start([heir])

    def write_network_file(self) -> None:
        self.settle()
        command = ["network", f"--from={_folder(self._pick(1)[0])}", "--out=fresh.toml"]
        if self._program.run("network", {"last": True}, command)["code"] == 0:
            self.show_network_file("fresh.toml", must_be_fresh=True)

    def show_network_files(self) -> None:
        for number in self._nodes:
            self.show_network_file(f"{_folder(number)}/network.toml", must_be_fresh=True)

    def show_network_file(self, path: str, must_be_fresh: bool = False, has_names: bool = False) -> None:
        def seeds(of: str, are_named: bool) -> set[str]:
            listed = tomllib.loads((self._program.folder / of).read_text())["seeds"]
            return {seed["key"] for seed in listed if seed["address"].startswith("localhost") == are_named}

        about = {
            "path": path,
            "must_be_fresh": must_be_fresh,
            "seeds": sorted(seeds(path, False)),
            "lost_names": sorted(seeds(NETWORK, True) - seeds(path, True)) if has_names else [],
            "members": [key for number, key in self._keys.items() if number in self._nodes],
            "former": [key for number, key in self._keys.items() if number not in self._nodes],
        }
        self._program.note("network_file", about)

    def upgrade(self, path: Path, bridge: Path | None) -> None:
        """All nodes change to the `bridge` together, and then to `path` one by one.

        Two stores of the first release are kept, to come back later as old disks.
        """
        everyone, self._kept = self._pick(None), self._pick(FAULTS)
        stopped = everyone if bridge else self._kept
        self._kill(stopped)
        for number in self._kept:
            shutil.copytree(self._path(number) / "store", self._path(number) / "old-store")
        self._program.path = bridge or self._program.path
        self._start(stopped)
        self.settle()
        self._program.path, self._program.is_released = path, False
        for number in everyone:
            self.restart([number])
            self._await_sealed(number)
        self.settle()

    @contextmanager
    def upgrading(self, number: int, path: Path) -> Iterator[None]:
        """The node is down meanwhile, and returns as `path`. The others keep their release."""
        if self._program.is_released:
            self._program.kept_releases |= {_folder(other): self._program.path for other in self._nodes}
            self._program.path, self._program.is_released = path, False
        self._kill([number])
        del self._program.kept_releases[_folder(number)]
        with self._fault("upgrade", [number]):
            yield
        self._start([number])

    def levels(self) -> list[int]:
        """Of each node. It is 0 for one that does not answer."""
        return [self._status(number).get("level", {}).get("active", 0) for number in self._nodes]

    @contextmanager
    def upgraded_without(self, absent: list[int], path: Path) -> Iterator[None]:
        """The caller has picked them to stall a group. The rest change together, and they afterwards."""
        everyone = self._pick(None)
        self._kill(everyone)
        self._change_program(path)
        self._start(number for number in everyone if number not in absent)
        with self._fault("stall", absent):
            yield
        self._start(absent)

    def return_kept_disks(self) -> None:
        if kept := self._kept:
            self._kept = []
            self._go_back(kept)

    def corrupt(self) -> None:
        self._liars = self._pick(FAULTS)
        self._kill(self._liars)
        self._start(self._liars)
        self._hold("lie", self._liars, 0)

    def close(self) -> None:
        for node in self._nodes.values():
            node.kill()
            node.wait()

    def settle(self) -> None:
        for number in self._nodes.keys() - self._liars:
            self._await_sealed(number)

    def settle_in_a_roll(self) -> None:
        """The last few nodes of the earlier release may be evicted, and then return only once upgraded."""
        behind = {number for number in self._nodes if _folder(number) in self._program.kept_releases}
        stragglers = behind if len(behind) <= len(self._nodes) // STRAGGLERS_ONE_IN else set()

        def has_settled(number: int) -> bool:
            status = self._status(number)
            return _is_sealed(status) or (number in stragglers and status.get("phase") == "joining")

        for number in self._nodes:
            wait_for(f"node {number} to be a sealed member", partial(has_settled, number))

    def shuffled(self) -> list[int]:
        return self._pick(None)

    def kill(self, count: int | None, for_s: float, sparing: int | None = None) -> None:
        victims = self._pick(count, sparing)
        self._kill(victims)
        self._hold("kill", victims, for_s)
        self._start(victims)

    def pause(self, count: int | None, for_s: float, sparing: int | None = None) -> None:
        victims = self._pick(count, sparing)
        for number in victims:
            self._nodes[number].send_signal(signal.SIGSTOP)
        self._hold("pause", victims, for_s)
        for number in victims:
            self._nodes[number].send_signal(signal.SIGCONT)

    def wipe(self, for_s: float, victims: list[int] | None = None) -> None:
        """Waits for calm before and after, as more than f lost disks at once may lose money."""
        self.settle()
        victims = victims or self._pick(FAULTS)
        self._kill(victims)
        for number in victims:
            shutil.rmtree(self._path(number) / "store")
        self._hold("wipe", victims, for_s)
        self._start(victims)
        self.settle()

    def roll_back(self, by_s: float) -> None:
        """Some nodes return with their disks of `by_s` earlier. Like a wipe, it waits for calm."""
        self._go_back(self._keep_disks(by_s))

    def power_cycle(self, by_s: float) -> None:
        """After a power cut the nodes start one by one: and first those whose disks went back."""
        victims = self._keep_disks(by_s)
        others = [number for number in self._pick(None) if number not in victims]
        self._kill([*victims, *others])
        self._put_back(victims)
        with self._fault("stall", victims):
            for number in [*victims, *others]:
                self._start([number])
                time.sleep(self._draw.uniform(0, 2))
        self.settle()

    def _keep_disks(self, by_s: float) -> list[int]:
        self.settle()
        victims = self._pick(FAULTS)
        stores = [self._path(number) / "store" for number in victims]
        self._kill(victims)
        for store in stores:
            shutil.copytree(store, store.with_name("old-store"))
        self._start(victims)
        self.settle()
        time.sleep(by_s)
        return victims

    def lose(self, number: int) -> None:
        """A node goes for good, without a word. The record has how long its cells lacked a member."""
        self.settle()
        self._kill([number])
        self._hold("lose", [number], 0)
        del self._nodes[number]
        start_s = time.monotonic()
        self._await_members(f"node {number} to be replaced")
        self._program.note("repair", {"node": number}, start_s)

    def wake(self, number: int) -> None:
        start_s = time.monotonic()
        self._start([number])
        self._await_members(f"node {number} to return")
        self._program.note("return", {"node": number}, start_s)

    def stall(self, for_s: float) -> None:
        with self.down(self.too_many()):
            time.sleep(for_s)
        self.settle()

    def cells(self) -> dict[str, set[int]]:
        """Each cell's name, and its members."""
        numbers = {key: number for number, key in self._keys.items()}
        cells = (cell for number in self._nodes for cell in self._status(number)["cells"])
        return {cell["name"]: {numbers[member["key"]] for member in cell["members"]} for cell in cells}

    def too_many(self) -> list[int]:
        """One member more than some group can spare."""
        self.settle()
        honest = sorted(self._nodes.keys() - self._liars)
        cell = self._draw.choice(self._status(self._draw.choice(honest))["cells"])
        keys = {member["key"] for member in cell["members"]}
        return self._draw.sample([n for n in honest if self._keys[n] in keys], FAULTS + 1)

    @contextmanager
    def down(self, victims: list[int]) -> Iterator[None]:
        """The caller has picked them to stall a group."""
        self._kill(victims)
        with self._fault("stall", victims):
            yield
        self._start(victims)

    @contextmanager
    def up(self, numbers: list[int]) -> Iterator[None]:
        """Nodes that are down run for a while."""
        self._start(numbers)
        yield
        self._kill(numbers)

    @contextmanager
    def on_first_disks(self, numbers: list[int]) -> Iterator[None]:
        """Founders that are down run for a while as they were before their first start."""
        stores = [self._path(number) / "store" for number in numbers]
        for store in stores:
            store.rename(store.with_name("real-store"))
            store.with_name("first-store").rename(store)
            # As with a snapshot, only stamps must be left to expose it, and the real store must stay good.
            self._operate("node", "moved", "--yes", "--original-is-gone", f"--dir={store.parent}")
            store.with_name("moves").unlink()
        with self.up(numbers):
            yield
        for store in stores:
            shutil.rmtree(store)
            store.with_name("real-store").rename(store)

    def restart(self, numbers: list[int]) -> None:
        self._kill(numbers)
        self._start(numbers)

    @contextmanager
    def isolated(self, number: int) -> Iterator[None]:
        """Wallets still reach it."""
        assert self._program.wires
        others = [host for host in self.hosts() if host != _folder(number)]
        with self._program.wires.cut(between([_folder(number)], others)), self._fault("isolate", [number]):
            yield

    @contextmanager
    def lossy(self, percent: int) -> Iterator[None]:
        assert self._program.wires
        with self._program.wires.lose(percent), self._fault("loss", []):
            yield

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

    def retire(self, number: int | None = None) -> None:
        """Unless one is named, the seeds stay, since a restore starts from the network file."""
        self.settle()
        if number is None:
            number = self._draw.choice([number for number in self._nodes if number > 3 * FAULTS])
        command = ["node", "retire", "--yes", f"--dir={_folder(number)}"]
        self._program.run("retire", {"node": number}, command)
        wait_for(f"node {number} to retire", lambda: self._nodes[number].poll() is not None)
        del self._nodes[number]

    def _change_program(self, path: Path) -> None:
        """All nodes are down. Stores of 0.5.0 then all count as copies, so their operators vouch for them."""
        must_vouch = self._operate("--version").split()[1] == "0.5.0"
        self._program.path, self._program.is_released = path, False
        for number in self._nodes if must_vouch else []:
            self._operate("node", "moved", "--yes", "--original-is-gone", f"--dir={_folder(number)}")

    def _go_back(self, victims: list[int]) -> None:
        self._kill(victims)
        self._put_back(victims)
        self._hold("rollback", victims, 0)
        self._start(victims)
        self.settle()

    def _put_back(self, victims: list[int]) -> None:
        for store in (self._path(number) / "store" for number in victims):
            shutil.rmtree(store)
            store.with_name("old-store").rename(store)

    def _operate(self, *arguments: str) -> str:
        command, folder = [str(self._program.path), *arguments], self._program.folder
        return subprocess.run(
            command, cwd=folder, env=ENVIRONMENT, capture_output=True, text=True, check=True
        ).stdout

    def _path(self, number: int) -> Path:
        return self._program.folder / _folder(number)

    def _key_file(self, number: int) -> dict[str, Any]:
        return tomllib.loads((self._path(number) / "node.key").read_text())

    def _pick(self, count: int | None, sparing: int | None = None) -> list[int]:
        return self._draw.sample(sorted(self._nodes.keys() - {sparing}), count or len(self._nodes))

    def _start(self, numbers: Iterable[int]) -> None:
        for number in numbers:
            self._keys[number] = self._key_file(number)["public"]
            if number in self._liars:
                seeds = [list(bytes.fromhex(self._key_file(liar)["seed"])) for liar in self._liars]
                self._nodes[number] = self._program.start_liar(_folder(number), seeds)
            else:
                log = self._path(number) / "node.log"
                self._nodes[number] = self._program.start(["node", "run", f"--dir={_folder(number)}"], log)

    def _kill(self, victims: list[int]) -> None:
        for number in victims:
            self._check_alive(number)
            self._nodes[number].kill()
        for number in victims:
            self._nodes[number].wait()

    def _hold(self, fault: str, victims: list[int], for_s: float) -> None:
        with self._fault(fault, victims):
            time.sleep(for_s)

    @contextmanager
    def _fault(self, fault: str, victims: list[int]) -> Iterator[None]:
        start_s = time.monotonic()
        yield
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

    def _status(self, number: int) -> dict[str, Any]:
        """Empty if the node does not answer."""
        self._check_alive(number)
        command = self._program.command(["node", "status", f"--dir={_folder(number)}", "--json"])
        answer = subprocess.run(command, cwd=self._program.folder, capture_output=True)
        return {} if answer.returncode else dict(json.loads(answer.stdout))

    def _await_members(self, what: str) -> None:
        """Until every node is sealed, and counts just those that run."""

        def is_whole(number: int) -> bool:
            status = self._status(number)
            return _is_sealed(status) and status["members"] == len(self._nodes)

        wait_for(what, lambda: all(map(is_whole, self._nodes)))

    def _await_sealed(self, number: int) -> None:
        wait_for(f"node {number} to be a sealed member", lambda: _is_sealed(self._status(number)))


def _is_sealed(status: dict[str, Any]) -> bool:
    return bool(status.get("phase") == "member" and status["sealed"] and not status["unsealed"])


def _folder(number: int) -> str:
    return f"net/nodes/{number}"
