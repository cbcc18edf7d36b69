"""Payments that their owners think better of, and requests that arrive after their senders gave up."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from user.market import cancel, find, order, until_answered
from user.people import STAKE, paying, tokens
from user.stage import Stage

HANG_UP_S = 0.3
TIMEOUT = "--timeout=3"
WAKING_S = 3
"""How long a server gets to do what it must not. The last count would show a later payment too."""


def waiting_orders(stage: Stage) -> None:
    """Three sends never reach a node. One is cancelled at once, to no answer, and the others later."""
    holder, payee = stage.open("regretter")[0], stage.open_empty("regretted").owner
    rows = [(f"regret-{number}", payee, 1000 + number) for number in range(3)]
    with stage.cut_off(holder):
        for name, _, amount in rows:
            arguments = [payee.address, tokens(amount), f"--id={name}", f"--memo={name}", TIMEOUT]
            holder.wallet("send", *arguments, pays=paying([(name, payee, amount)]))
        holder.wallet("cancel", rows[0][0], TIMEOUT, order=rows[0][0], is_in_time=True)
    for name, _, _ in rows[1:]:
        holder.wallet("cancel", name, order=name, is_in_time=True)
    holder.insist("sync")


def forgotten_cancel(stage: Stage) -> None:
    """A cut-off server takes orders, times out on their cancels, and is killed."""
    till, payee = stage.market.serve(stage.open("forgetter")[0]), stage.open_empty("forgotten").owner
    rows = [(f"forget-{number}", payee, 1000 + number) for number in range(4)]
    with stage.cut_off(till.holder), ThreadPoolExecutor(len(rows)) as pool:
        for row in rows:
            order(till, row, hang_up_s=HANG_UP_S)
        list(pool.map(partial(cancel, till, is_in_time=True), rows))
        till.kill()
    till.start()
    for row in rows:
        until_answered(partial(find, till, row))


def late_requests(stage: Stage) -> None:
    """Orders lie in a paused server's sockets while the other copy cancels or refuses them."""
    paused, other = map(stage.market.serve, stage.open("sleeper"))
    payee = stage.open_empty("sleepers-payee").owner
    small = [(f"late-{number}", payee, 1000 + number) for number in range(4)]
    large = ("late-large", payee, STAKE + 1)
    with paused.paused():
        for row in [*small, large]:
            order(paused, row, hang_up_s=HANG_UP_S)
        for row in small:
            until_answered(partial(cancel, other, row, is_in_time=True))
        until_answered(partial(order, other, large))
        stage.treasury.send("sleepers-windfall", paused.holder.owner, STAKE // 10)
        other.await_receipt("sleepers-windfall")
    time.sleep(WAKING_S)
    for row in [*small, large]:
        until_answered(partial(find, paused, row))


def stale_refusal(stage: Stage) -> None:
    """Both copies refuse an id. One is then asked again, and dies with the order on its disk."""
    asked, other = map(stage.market.serve, stage.open("retrier"))
    row = ("retried", stage.open_empty("retriers-payee").owner, STAKE + 1)
    for till in (other, asked):
        until_answered(partial(order, till, row))
    stage.treasury.send("retriers-windfall", asked.holder.owner, STAKE // 10)
    asked.await_receipt("retriers-windfall")
    with stage.cut_off(asked.holder):
        order(asked, row, hang_up_s=1)
        asked.kill()
    find(other, row)
    asked.start()
    until_answered(partial(find, asked, row))


ALL = (waiting_orders, forgotten_cancel, late_requests, stale_refusal)
