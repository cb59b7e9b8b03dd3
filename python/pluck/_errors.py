"""The errors of this package. A refused decision is an Outcome, not an error."""


class PluckError(Exception):
    """The operation did not succeed."""


class BadInput(PluckError, ValueError):
    """An argument or the configuration must be changed."""


class Busy(PluckError):
    """A readout node had no time for a peek. The same one may succeed in a moment."""


def check_seconds(name: str, value: float | None) -> None:
    if value is not None and not 0 <= value <= 1e9:
        raise BadInput(f"{name} must be from 0 to 1e9 seconds, not {value}")
