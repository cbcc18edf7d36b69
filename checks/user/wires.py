"""A network namespace of the run's own, in which any process can be cut off from any other."""

import ctypes
import os
import subprocess
import threading
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager
from itertools import count, product

CLONE_NEWNET = 0x40000000
FIRST_GROUP = 60_000


class Wires:
    """Moves the calling thread, and all that it starts from now on, into a new namespace. Needs root.

    All hosts share its loopback, and the processes of each run under a group id of their own. That marks
    their datagrams, and shows which ports are theirs. Datagrams are dropped on arrival, so the sender
    learns nothing. TCP is never cut, so a shop still answers its clients.
    """

    def __init__(self) -> None:
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
            raise OSError(f"partitions need root, for a network namespace: {os.strerror(ctypes.get_errno())}")
        self._namespace = _namespace()
        self._groups: dict[str, int] = {}
        self._cuts = count()
        self._lock = threading.Lock()
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self._nft("add table ip t", "add chain ip t sent { type filter hook output priority 0; }")

    def group(self, host: str) -> int:
        with self._lock:
            if host not in self._groups:
                group = self._groups[host] = FIRST_GROUP + len(self._groups)
                self._nft(
                    f"add set ip t ports{group} {{ type inet_service; flags dynamic, timeout; timeout 1m; }}",
                    f"add rule ip t sent meta skgid {group} update @ports{group} {{ udp sport }}"
                    f" meta mark set {group}",
                )
            return self._groups[host]

    def cut(self, links: Iterable[tuple[str, str]]) -> AbstractContextManager[None]:
        """Drops what the first host of each link sends to the second."""
        drops = [f"meta mark {self.group(a)} udp dport @ports{self.group(b)} drop" for a, b in links]
        return self._drop(drops)

    def forbid_udp(self, hosts: Iterable[str]) -> AbstractContextManager[None]:
        """Drops all their datagrams, also to hosts that come later."""
        return self._drop([f"meta mark {self.group(host)} meta l4proto udp drop" for host in hosts])

    def lose(self, percent: int) -> AbstractContextManager[None]:
        """Drops that share of all datagrams."""
        return self._drop([f"meta l4proto udp numgen random mod 100 < {percent} drop"])

    @contextmanager
    def _drop(self, drops: list[str]) -> Iterator[None]:
        chain = f"ip t cut{next(self._cuts)}"
        self._nft(
            f"add chain {chain} {{ type filter hook input priority 0; }}",
            *(f"add rule {chain} {drop}" for drop in drops),
        )
        try:
            yield
        finally:
            self._nft(f"flush chain {chain}", f"delete chain {chain}")

    def _nft(self, *commands: str) -> None:
        assert _namespace() == self._namespace, "this thread would change the machine's own firewall"
        subprocess.run(["nft", "--file", "-"], input="\n".join(commands), text=True, check=True)


def between(side: list[str], other: list[str]) -> list[tuple[str, str]]:
    return [*product(side, other), *product(other, side)]


def _namespace() -> str:
    return os.readlink("/proc/thread-self/ns/net")
