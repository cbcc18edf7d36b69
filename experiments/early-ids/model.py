#!/usr/bin/env python3
"""Explores every state of one generation of an id's slot, in which one run may skip Prepare.

Four members, of which one lies: it promises and accepts anything, and hides what it has accepted. So
two honest members make a quorum. Any message may be lost, repeated or late. Run 0 has minted the id and
pays. Run 1 is a restart, a backup or another copy, and pays otherwise. Run 2 refuses. No two values may be
decided, since then an id would pay twice, or pay after a refusal.
"""

import sys
from collections.abc import Iterator
from itertools import combinations
from typing import NamedTuple

Ballot = tuple[int, int]  # Round and nonce.
Proposal = tuple[Ballot, str]

HONEST = range(3)
NONE: Ballot = (-1, -1)
VALUES = ["pay", "pay otherwise", "refuse"]
# Runs 1 and 2 prepare, and so does run 0 once it is outbid. An early Prepare is one whose Accept is late.
PREPARED: list[tuple[int, Ballot]] = [(1, (1, 1)), (2, (1, 2)), (0, (2, 0))]

RULES = {
    "as built": "only the minting run uses round 0, for one value",
    "right is stored": "a backup uses the same ballot",
    "right is in the id": "any copy uses round 0, with a nonce of its own",
    "right is kept": "the minting run uses it again after a refusal that was cut short",
}


class State(NamedTuple):
    promised: tuple[Ballot, ...]
    promises: frozenset[tuple[int, Ballot, Proposal]]
    proposals: frozenset[Proposal]
    votes: frozenset[tuple[int, Proposal]]


def unprepared(rule: str) -> set[Proposal]:
    extra = {
        "right is stored": ((0, 0), VALUES[1]),
        "right is in the id": ((0, 1), VALUES[1]),
        "right is kept": ((0, 0), VALUES[2]),
    }
    return {((0, 0), VALUES[0])} | ({extra[rule]} if rule in extra else set())


def last_vote(state: State, member: int) -> Proposal:
    return max((proposal for voter, proposal in state.votes if voter == member), default=(NONE, ""))


def raised(state: State, member: int, ballot: Ballot) -> tuple[Ballot, ...]:
    return state.promised[:member] + (ballot,) + state.promised[member + 1 :]


def steps(state: State) -> Iterator[State]:
    for run, ballot in PREPARED:
        for member in HONEST:
            if ballot > state.promised[member]:
                promise = (member, ballot, last_vote(state, member))
                yield state._replace(promised=raised(state, member, ballot), promises=state.promises | {promise})
        if all(used != ballot for used, _ in state.proposals):
            shown = [vote for _, promised, vote in state.promises if promised == ballot]
            for quorum in combinations(shown, 2):
                value = max(quorum)[1] or VALUES[run]
                yield state._replace(proposals=state.proposals | {(ballot, value)})
    for proposal in state.proposals:
        for member in HONEST:
            # A member keeps the first value of a ballot.
            if proposal[0] >= state.promised[member] and last_vote(state, member)[0] != proposal[0]:
                votes = state.votes | {(member, proposal)}
                yield state._replace(promised=raised(state, member, proposal[0]), votes=votes)


def decided(state: State) -> set[str]:
    return {proposal[1] for proposal in state.proposals if sum(it == proposal for _, it in state.votes) >= 2}


def explore(rule: str) -> tuple[bool, int]:
    first = State((NONE,) * len(HONEST), frozenset(), frozenset(unprepared(rule)), frozenset())
    seen, stack = {first}, [first]
    while stack:
        state = stack.pop()
        if len(decided(state)) > 1:
            return False, len(seen)
        for following in steps(state):
            if following not in seen:
                seen.add(following)
                stack.append(following)
    return True, len(seen)


def main() -> int:
    is_as_expected = True
    for rule, meaning in RULES.items():
        is_safe, states = explore(rule)
        print(f"{rule} ({meaning}): {'safe' if is_safe else 'two values decided'}, {states} states")
        is_as_expected &= is_safe == (rule == "as built")
    return 0 if is_as_expected else 1


if __name__ == "__main__":
    sys.exit(main())
