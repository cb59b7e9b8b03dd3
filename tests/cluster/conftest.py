"""Sets pytest up. The fixtures are in the harness."""

import os
import signal
import threading

import pytest

pytest.register_assert_rewrite("harness")
pytest_plugins = [
    f"harness.{name}"
    for name in ("fixtures", "schedule", "scratch", "archivers", "clocks", "fillers", "library", "web")
]

# With it, pytest works out the whole difference of what a failed assertion compared, which can take hours.
os.environ.pop("CI", None)


def pytest_configure():
    """Being told to end then runs the fixtures' clean-up, as Ctrl-C does."""
    if threading.current_thread() is not threading.main_thread():  # Now and then a worker's, under `-v`.
        return
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    # A script's background job starts with SIGINT ignored, and the tests of Ctrl-C would wait for ever.
    signal.signal(signal.SIGINT, signal.default_int_handler)
