"""What the ids commit to: genesis, and each accepted spend's coin and transaction."""

from history import formats
from history.events import History, Write
from verdict import Violation, Violations


def commitments(history: History) -> Violations:
    """The amounts and sources that the other rules add up are the ones that were signed."""
    genesis = history.genesis
    if genesis and formats.network_id(genesis["charter"], genesis["root"], history.supply) != history.network:
        yield Violation("id", "genesis does not hash to the network's id")
    for key, tx, _ in history.accepted():
        if (write := history.first_write.get((key, tx))) is None:
            continue
        coin = write["coin"]
        inputs = [
            (each, lead, index, amount)
            for (each, amount), (lead, index) in zip(write["inputs"], write["sources"], strict=True)
        ]
        if (key, next(iter(coin["parents"]), None), coin["index"], coin["amount"]) not in inputs:
            yield Violation("id", f"the coin of {key} is no input of {tx}")
        effect = _effect(write)
        if effect is None or formats.transaction_id(history.network, inputs, effect) != tx:
            yield Violation("id", f"{tx} is not the hash of what {key} signed for")
        if genesis and coin.get("source") is None:
            root = formats.root_by_path((key, coin["amount"]), coin["index"], coin.get("path") or [])
            if root != (genesis["root"], history.supply):
                yield Violation("id", f"{key} is not output {coin['index']} of genesis")


def _effect(write: Write) -> formats.Subtree | str | None:
    if outputs := write.get("outputs"):
        return formats.output_root(outputs)
    return write.get("ticket") or write.get("root")
