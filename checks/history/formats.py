"""The hashes and signatures of docs/money.md and docs/protocol.md. Keys and hashes are hex."""

import hashlib
from collections.abc import Sequence
from functools import lru_cache

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

Output = tuple[str, int]
"""A key and an amount."""
Subtree = tuple[str, int]
"""A hash and a sum."""
Member = tuple[str, int]
"""A node and its stage."""
Input = tuple[str, str | None, int, int]
"""A key, the first input key of the transaction that paid it, an index and an amount."""
VOUCH = b"thistle: it vouches for a settle".hex()
"""The first sibling on the path of a vouch."""


def tagged(tag: str, *parts: str) -> str:
    return hashlib.sha256(bytes([len(tag)]) + tag.encode() + bytes.fromhex("".join(parts))).hexdigest()


def u32(value: int) -> str:
    return value.to_bytes(4, "little").hex()


def u64(value: int) -> str:
    return value.to_bytes(8, "little").hex()


def address(key: str) -> str:
    return tagged("thistle/address", key)


def lock_address(key: str, tx: str) -> str:
    return address(key)[:16] + tagged("thistle/lock", key, tx)[:48]


def position(key: str) -> int:
    return int(address(key)[:16], 16)


def group_id(members: Sequence[Member]) -> str:
    return tagged("thistle/group", u32(len(members)), *(node + u64(stage) for node, stage in members))


def left_out(group: str, name: str) -> set[int]:
    """The places that a name of the group leaves out. Any other name leaves out all."""
    one, other = (int.from_bytes(bytes.fromhex(it[56:]), "little") for it in (group, name))
    return {place for place in range(32) if name[:56] != group[:56] or (one ^ other) >> place & 1}


def spend_digest(network: str, tx: str) -> str:
    return tagged("thistle/spend", network, tx)


def acknowledgement_digest(network: str, at: str, tx: str, group: str, stage: int, path: list[str]) -> str:
    root = tagged("thistle/ack-leaf", at, tx, group)
    for sibling in path:
        root = tagged("thistle/ack-branch", *sorted([root, sibling]))
    return tagged("thistle/ack", network, u64(stage), root)


def network_id(charter: str, root: str, supply: int) -> str:
    return tagged("thistle/genesis/1", charter, root, u64(supply))


def _leaf(key: str, amount: int) -> Subtree:
    return tagged("thistle/leaf", key, u64(amount)), amount


def _branch(left: Subtree, right: Subtree) -> Subtree:
    return tagged("thistle/branch", left[0], u64(left[1]), right[0], u64(right[1])), left[1] + right[1]


def output_root(outputs: Sequence[Output]) -> Subtree:
    level = [_leaf(*output) for output in outputs]
    while len(level) > 1:
        level += [("00" * 32, 0)] * (len(level) % 2)
        level = list(map(_branch, level[::2], level[1::2]))
    return level[0]


def root_by_path(output: Output, index: int, path: Sequence[Subtree]) -> Subtree | None:
    """None if the path is too short for the index, which would give one output many indexes."""
    node = _leaf(*output)
    for height, sibling in enumerate(path):
        node = _branch(sibling, node) if index >> height & 1 else _branch(node, sibling)
    return None if index >> len(path) else node


def transaction_id(network: str, inputs: Sequence[Input], effect: Subtree | str) -> str:
    """`effect` is the root of the outputs, or a ticket's digest."""
    count = u32(len(inputs))
    encoded = (
        key + ("00" if lead is None else "01" + lead) + u32(index) + u64(amount)
        for key, lead, index, amount in inputs
    )
    outcome = "01" + effect if isinstance(effect, str) else "00" + effect[0] + u64(effect[1])
    keys = "".join(key for key, *_ in inputs)
    digest = tagged("thistle/inputs", count, *encoded)
    return tagged("thistle/transaction/1", network, count, keys, digest, outcome)


@lru_cache(maxsize=1 << 16)
def is_signed(key: str, digest: str, signature: str) -> bool:
    """libsodium is stricter than ZIP-215, so this can raise a false alarm but never hide a forgery."""
    try:
        VerifyKey(bytes.fromhex(key)).verify(bytes.fromhex(digest), bytes.fromhex(signature))
    except BadSignatureError:
        return False
    return True
