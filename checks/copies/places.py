"""Where a wallet's log and inboxes lie, so that a stall can be aimed at them."""

import hashlib
import itertools
from collections.abc import Iterable
from dataclasses import dataclass

from nacl import bindings

NETWORK_TAG_BYTES = 5
HOMES = 3


@dataclass(frozen=True)
class Places:
    """Each is an address, as a text of bits."""

    homes: list[str]
    inbox: str
    spare: str


def places_of(view_key: str, network: bytes) -> Places:
    secrets = bytes.fromhex(view_key.partition(":")[2])
    scan_seed, spend = secrets[:32], secrets[32:64]
    secret, homes = _hash("log", scan_seed, network), dict[str, str]()
    for tries in itertools.takewhile(lambda _: len(homes) < HOMES, itertools.count()):
        home = _address(_tweaked(spend, _hash("log-home", secret, tries.to_bytes(4, "little"))))
        homes.setdefault(home[:2], home)
    scan = bindings.crypto_sign_seed_keypair(scan_seed)[0]
    inbox = _tweaked(scan, _hash("inbox", network[:NETWORK_TAG_BYTES], scan, spend))
    spares = (_address(_tweaked(inbox, _hash("spare-inbox", inbox, bytes([n])))) for n in range(256))
    return Places(
        [*homes.values()], _address(inbox), next(it for it in spares if it[0] != _address(inbox)[0])
    )


def is_in(address: str, cells: Iterable[str]) -> bool:
    """A cell's name is like `000x10*`."""
    return any(all(a in ("x", "*", b) for a, b in zip(cell, address, strict=False)) for cell in cells)


def share_of(cells: Iterable[str]) -> float:
    return sum(0.5 ** (cell.count("0") + cell.count("1")) for cell in cells)


def _hash(tag: str, *parts: bytes) -> bytes:
    name = f"thistle/{tag}".encode()
    return hashlib.sha256(bytes([len(name)]) + name + b"".join(parts)).digest()


def _tweaked(key: bytes, tweak: bytes) -> bytes:
    scalar = bindings.crypto_core_ed25519_scalar_reduce(hashlib.sha512(tweak).digest())
    return bindings.crypto_core_ed25519_add(key, bindings.crypto_scalarmult_ed25519_base_noclamp(scalar))


def _address(key: bytes) -> str:
    return f"{int.from_bytes(_hash('address', key)):0256b}"
