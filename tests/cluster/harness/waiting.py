"""Clocks and polling."""

import contextlib
import os
import time

from checker.detector import SECOND

# How long anything may take where the product promises no time. It only turns a hang into a failure.
PATIENCE_S = 90


def now():
    return time.time_ns()


def sleep_until(moment):
    if (left := moment - now()) > 0:  # Even a sleep of no length would make a sender fall further behind.
        time.sleep(left / SECOND)


@contextlib.contextmanager
def on_time():
    """Puts a thread that plays hardware before all other work, as far as the system lets it.

    Linux shares busy cores out by session. Each node has its own, but all tests together have one, so their
    senders would fall behind by seconds. No link can tell that from a wrong clock.
    """
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(1))
    try:
        yield
    finally:
        with contextlib.suppress(PermissionError):
            os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))


def within(seconds, condition, every=0.1):
    """Returns the condition's first true value, or None if a try that began in time gave none."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if value := condition():
            return value
        time.sleep(every)
    return None


def eventually(condition, what, seconds=PATIENCE_S, every=0.1):
    """Returns the condition's first true value, and fails if there is none in time."""
    if value := within(seconds, condition, every):
        return value
    raise AssertionError(f"waited {seconds:.1f} s in vain for {what}")
