"""When to stop a command."""


class Aim:
    """Finds the moment at which a kill catches a command halfway, whatever the machine's speed."""

    def __init__(self, first_s: float, step: float) -> None:
        self.after_s = first_s
        self._step = step

    def was_early(self) -> None:
        self.after_s *= self._step

    def was_late(self) -> None:
        self.after_s /= self._step
