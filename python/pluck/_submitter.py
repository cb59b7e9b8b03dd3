"""Submitting without waiting for the answers."""

from collections.abc import Iterable
from typing import Literal

from . import _native
from ._decisions import Decision, Outcome
from ._errors import BadInput, check_seconds
from ._state import BusyState


class Batch:
    """Decisions that were sent together. They go on whether or not this object is kept."""

    def __init__(self, submitter: _native.Submitter, decisions: Iterable[Decision]) -> None:
        self._submitter = submitter
        self._decisions = list(decisions)
        self._batch = submitter.send(self._decisions)

    def done(self) -> bool:
        """Whether wait() would return at once."""
        return self._submitter.wait(self._batch, True, 0)

    def wait(
        self, timeout: float | None = None, *, until: Literal["accepted", "saved"] = "saved"
    ) -> list[Outcome]:
        """Waits until each decision has got that far or is refused, or for `timeout` seconds.

        Returns their outcomes so far, in order. It may be repeated.
        """
        check_seconds("timeout", timeout)
        if until not in ("accepted", "saved"):
            raise BadInput(f'until must be "accepted" or "saved", not {until!r}')
        self._submitter.wait(self._batch, until == "saved", timeout)
        return self._submitter.outcomes(self._batch, self._decisions)


class Submitter:
    """A session with the leader, which repeats open decisions through failures. Threads may share it.

    Use it in a `with` statement, whose end waits for every final answer unless it is left by an exception.
    """

    def __init__(self, target: _native.Target) -> None:
        self._native = _native.Submitter(target)

    def send(self, decisions: Iterable[Decision]) -> Batch:
        """Sends them now. It waits only while about a million decisions, or 256 MiB of them, are open."""
        batch = Batch(self._native, decisions)
        self._native.wait_for_room()
        return batch

    @property
    def busy(self) -> BusyState:
        """The latest that the leader has said. Reading it costs no round trip."""
        return self._native.busy_state()

    def close(self) -> None:
        """Gives up at once. Decisions that are open may still be saved; send them again to find out."""
        self._native.close()

    def __enter__(self) -> "Submitter":
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        try:
            if error_type is None:
                self._native.drain()
        finally:
            self.close()
