"""Tests of bugs that are still open. Each is expected to fail, but only where it shows its bug."""

import contextlib

import pytest

# A story that a stall of the machine could spoil is told so often. It ends as soon as its bug shows.
TRIES = 3


class BugShows(AssertionError):
    pass


def open_bug(number, name, always_shows=True):
    """The number is that of the bug's file in journal/bugs, which says why if it does not always show."""
    return pytest.mark.xfail(strict=always_shows, raises=BugShows, reason=f"bug {number}: {name}")


@contextlib.contextmanager
def known_bug():
    """Goes round the assertion that the bug breaks. One that fails elsewhere fails the test."""
    try:
        yield
    except AssertionError as failure:
        raise BugShows(failure) from failure
