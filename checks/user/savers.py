"""Two owners who pay each other most of what they have, so that coins which lay at rest are spent."""

import itertools
import random
import threading

from user.people import STAKE, Holder, Owner, Row, paying, tokens

TIMEOUT_S = 5
"""They wait for no stalled cell. An order that is left open is finished in the end."""
TIMEOUT = f"--timeout={TIMEOUT_S}"
PAGES_ALONE = 17
"""So many pages in a row come from one copy, as if it were the only one in use."""

Order = tuple[Owner, list[str], list[Row]]
"""Its payer, its command and its rows."""


class Savers:
    """They take turns, so little is under way while a balance is read, and its bounds are narrow."""

    def __init__(self, holders: list[Holder], seed: str) -> None:
        self.holders = holders
        self._draw = random.Random(seed)
        self._numbers = itertools.count()
        self._sure = {holder.owner: STAKE for holder in holders}
        """What each has, if its open orders are paid and those of the other are not."""
        self._open: list[Order] = []
        self._watchers = {owner: self._copies(owner)[0].watcher() for owner in self._sure}
        self._usual_s = 0.1

    def begin(self) -> None:
        """The backups hold many coins and pages, an uncollected note, and perhaps half a payment."""
        for _ in range(8):
            payer, payee = self._sides()
            self._try(self._draw.choice(self._copies(payer)), self._order(payer, payee))
            self._draw.choice(self._copies(payee)).wallet("sync")
        for kill_after_s in (2 * TIMEOUT_S, self._moment()):
            payer, payee = self._sides()
            self._try(self._copies(payer)[1], self._order(payer, payee), kill_after_s)
        for holder in self.holders:
            holder.back_up()

    def live(self, stop: threading.Event) -> None:
        while not stop.is_set():
            self._draw.choices([self._turn, self._ambush], [4, 1])[0]()
        for payer, (verb, *arguments), rows in self._open:
            self._draw.choice(self._copies(payer)).insist(verb, *arguments, pays=paying(rows))

    def _turn(self) -> None:
        payer, payee = self._sides()
        spender, other = self._draw.sample(self._copies(payer), 2)
        for holder in (spender, other, self._watchers[payer]):
            if self._draw.random() < 0.6:
                holder.wallet("sync", TIMEOUT, kill_after_s=self._draw.choice([self._moment(), *[60.0] * 3]))
        self._spend(spender, other, self._order(payer, payee))

    def _ambush(self) -> None:
        """One copy syncs alone and gets a larger coin. The other knows only the older coins, and pays."""
        giver, payer = self._sides()
        spender, keeper = self._draw.sample(self._copies(payer), 2)
        spender.wallet("sync", TIMEOUT)
        known = self._sure[payer]
        source = self._draw.choice(self._copies(giver))
        for amount in [*[1] * PAGES_ALONE, self._sure[giver] // (2 + len(self._open))]:
            if not self._try(source, self._send(giver, payer, amount)):
                return
            keeper.wallet("sync", TIMEOUT)
        self._spend(spender, keeper, self._send(payer, giver, self._share(known)))

    def _spend(self, spender: Holder, other: Holder, order: Order) -> None:
        payer, payee = order[0], order[2][0][1]
        if self._draw.random() < 0.6:
            self._try(spender, order, self._moment())
            # If the killed command has paid, the record shows it from here on.
            self._collect(payee)
            self._move(spender)
            self._look(other)
        if order in self._open:
            self._try(self._draw.choice([spender, spender, other]), order)
        self._look(self._draw.choice([other, other, spender, self._watchers[payer]]))
        self._collect(payee)
        self._move(other)

    def _sides(self) -> tuple[Owner, Owner]:
        payer = self._draw.choices(list(self._sure), list(self._sure.values()))[0]
        return payer, next(owner for owner in self._sure if owner != payer)

    def _share(self, whole: int) -> int:
        """Orders that stay open must leave money for more."""
        return int(whole * self._draw.uniform(0.1, 0.95) / (1 + len(self._open)))

    def _order(self, payer: Owner, payee: Owner) -> Order:
        """A payout leaves its payee many coins, and a payment takes many."""
        amount = self._share(self._sure[payer])
        if self._draw.random() < 0.5:
            return self._send(payer, payee, amount)
        name = f"{payer.name}-{next(self._numbers)}"
        rows = [(f"{name}-{row}", payee, self._draw.randint(1, amount // 8)) for row in range(8)]
        self.holders[0].save(name, rows, ",")
        return self._place(payer, ["payout", f"{name}.csv", f"--id={name}"], rows)

    def _send(self, payer: Owner, payee: Owner, amount: int) -> Order:
        name = f"{payer.name}-{next(self._numbers)}"
        command = ["send", payee.address, tokens(amount), f"--id={name}", f"--memo={name}", TIMEOUT]
        return self._place(payer, command, [(name, payee, amount)])

    def _place(self, payer: Owner, command: list[str], rows: list[Row]) -> Order:
        self._sure[payer] -= sum(amount for _, _, amount in rows)
        self._open.append((payer, command, rows))
        return self._open[-1]

    def _try(self, holder: Holder, order: Order, kill_after_s: float = 2 * TIMEOUT_S) -> bool:
        _, (verb, *arguments), rows = order
        entry = holder.wallet(verb, *arguments, kill_after_s=kill_after_s, pays=paying(rows))
        if entry["code"] == 0:
            self._open.remove(order)
            self._sure[rows[0][1]] += sum(amount for _, _, amount in rows)
            took_s = min(entry["end_s"] - entry["start_s"], 2 * self._usual_s)
            self._usual_s = 0.8 * self._usual_s + 0.2 * took_s
        return entry["code"] == 0

    def _moment(self) -> float:
        return self._draw.uniform(0.2, 1.5) * self._usual_s

    def _look(self, holder: Holder) -> None:
        holder.wallet("balance", "--timeout=2")
        if self._draw.random() < 0.7:
            holder.wallet("sync", TIMEOUT)

    def _collect(self, payee: Owner) -> None:
        holder = self._draw.choice(self._copies(payee))
        holder.wallet("sync", TIMEOUT)
        holder.wallet("history")
        if self._draw.random() < 0.05:
            holder.wallet("address", "--fresh", kill_after_s=2 * TIMEOUT_S)

    def _move(self, holder: Holder) -> None:
        """The second copy's backup is never renewed: it may be of an earlier release, or know no member."""
        match self._draw.choices(["stay", "back up", "go back", "restore"], [16, 2, 2, 1]):
            case ["back up"] if holder is self._copies(holder.owner)[0]:
                holder.back_up()
            case ["go back"]:
                holder.go_back()
            case ["restore"]:
                holder.restore(TIMEOUT)

    def _copies(self, owner: Owner) -> list[Holder]:
        return [holder for holder in self.holders if holder.owner == owner]
