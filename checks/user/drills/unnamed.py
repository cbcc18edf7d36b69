"""Sends with no id, which are cut short and typed again until their outcome has been told."""

from user.answers import NOTHING_TO_SEND
from user.books import is_told_paid
from user.drills.aim import Aim
from user.people import Holder, Row, paying, tokens
from user.program import KILLED, Entry, wait_for
from user.stage import Stage

ROUNDS = 20
INCOME = 1_000_000


def repeats(stage: Stage) -> None:
    """Repeats are killed too. Once a send has ended by itself, the same amount is a new payment."""
    holder, payee = stage.open("repeater")[0], stage.open_empty("repeaters-payee").owner
    draw, amount = stage.draw("repeats"), 1000
    first = _send(holder, ("repeat-first", payee, amount - 1), [payee.address, tokens(amount - 1)])
    usual_s = min(first["end_s"] - first["start_s"], 1)
    for number in range(ROUNDS):
        row, words = (f"repeat-{number}", payee, amount), [payee.address, tokens(amount)]
        for _kill in range(3):
            if _is_told(last := _send(holder, row, words, draw.uniform(0.2, 1.2) * usual_s)):
                break
        else:
            last = _insist(holder, row, words)
        amount += last["code"] == KILLED


def sweeps(stage: Stage) -> None:
    """`send all` is killed, and more money comes in while it waits."""
    holder, payee = stage.open_empty("sweeper"), stage.open_empty("sweepers-payee").owner
    aim, words, has_income = Aim(0.05, 1.3), [payee.address, "all"], False
    for number in range(ROUNDS):
        # Each amount differs, as a send that was killed just after it told its outcome may tell it again.
        row = (f"sweep-{number}", payee, INCOME + number)
        if not has_income:
            stage.treasury.send(f"income-{number}", holder.owner, INCOME + number)
        holder.insist("sync")
        first = _send(holder, row, words, aim.after_s)
        own = [line for line in holder.wallet("history")["answer"] if line["memo"] == row[0]]
        if has_income := any(line["kind"] == "waiting" for line in own):
            stage.treasury.send(f"income-{number + 1}", holder.owner, INCOME + number + 1)
        else:
            (aim.was_late if own else aim.was_early)()
        if not _is_told(first):
            _insist(holder, row, words)
        elif first["code"] == KILLED:
            # Here even the amount cannot tell the next `all` from a repeat, so this one is heard out.
            holder.wallet("send", *words, f"--memo={row[0]}")


def retyped(stage: Stage) -> None:
    """A send times out. It is typed again with an id added or left out, and then as it was."""
    holder, payee = stage.open("retyper")[0], stage.open_empty("retypers-payee")
    for number, (first, second) in enumerate([([], ["--id=added"]), (["--id=dropped"], [])] * 2):
        row = (f"retype-{number}", payee.owner, 1000 + number)
        words = [payee.owner.address, tokens(row[2]), f"--memo={row[0]}"]
        if number >= 2:
            made = payee.wallet("address", f"--amount={tokens(row[2])}", f"--memo={row[0]}", kind="request")
            words = [made["answer"]["uri"]]
        typed, retyped = ([*words, *(f"{word}{number}" for word in ids)] for ids in (first, second))
        with stage.cut_off(holder):
            holder.wallet("send", *typed, "--timeout=3", pays=paying([row]))
        if not _is_told(holder.wallet("send", *retyped, pays=paying([row]))):
            holder.insist("send", *typed, pays=paying([row]))


def _send(holder: Holder, row: Row, words: list[str], kill_after_s: float = 90) -> Entry:
    return holder.wallet("send", *words, f"--memo={row[0]}", kill_after_s=kill_after_s, pays=paying([row]))


def _insist(holder: Holder, row: Row, words: list[str]) -> Entry:
    """A repeat that finds nothing to send would never tell more."""
    tries: list[Entry] = []

    def has_ended() -> bool:
        tries.append(_send(holder, row, words))
        return _is_told(tries[-1]) or NOTHING_TO_SEND in tries[-1]["error"]

    wait_for(f"{holder.folder} to tell what became of {row[0]}", has_ended)
    return tries[-1]


def _is_told(entry: Entry) -> bool:
    return entry["answer"] is not None or is_told_paid(entry)


ALL = (repeats, sweeps, retyped)
