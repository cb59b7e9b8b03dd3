"""Which tests run beside which, on what cores, and in what order."""

import contextlib
import inspect
import json
import math
import os
from pathlib import Path

import pytest
from xdist.scheduler import LoadScheduling

from .cluster import BINARY

# The methods of Cluster and Load by which a test holds Pluck to a time.
TIME_LIMITS = {"allow", "assert_longest_wait", "recovers"}
TESTS = Path(__file__).parents[1]
CACHE = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"))
DURATIONS = CACHE / "pluck-tests" / f"seconds-{BINARY.parent.name}.json"


def pytest_addoption(parser):
    parser.addoption("--own-cores", action="store_true", help="share the cores out among the workers")


def pytest_configure(config):
    if not hasattr(config, "workerinput"):
        config.pluginmanager.register(Stopwatch())
    elif config.option.own_cores:
        cores = sorted(os.sched_getaffinity(0))
        workers, number = config.workerinput["workercount"], int(config.workerinput["workerid"][2:])
        if (share := len(cores) // workers) >= 2:
            os.sched_setaffinity(0, cores[number % workers * share :][:share])


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if TIME_LIMITS & _names_used_by(item.function, set()):
            item.add_marker("timed")


def _names_used_by(function, seen):
    """With those that the helpers use which it calls."""
    function = inspect.unwrap(function)
    if function in seen or not Path(function.__code__.co_filename).is_relative_to(TESTS):
        return set()
    seen.add(function)
    names = _names_in(function.__code__)
    helpers = filter(inspect.isfunction, map(function.__globals__.get, names))
    return names.union(*(_names_used_by(helper, seen) for helper in helpers))


def _names_in(code):
    return set(code.co_names).union(*map(_names_in, filter(inspect.iscode, code.co_consts)))


def _known_durations():
    with contextlib.suppress(OSError, ValueError):
        return json.loads(DURATIONS.read_text())
    return {}


class Stopwatch:
    """Notes how long each test takes, for the order of the next run from any checkout."""

    def __init__(self):
        self._seconds = {}

    def pytest_runtest_logreport(self, report):
        self._seconds[report.nodeid] = round(self._seconds.get(report.nodeid, 0) + report.duration, 1)

    def pytest_sessionfinish(self):
        with contextlib.suppress(OSError):
            DURATIONS.parent.mkdir(parents=True, exist_ok=True)
            draft = DURATIONS.with_suffix(f".{os.getpid()}")
            draft.write_text(json.dumps(_known_durations() | self._seconds))
            draft.replace(DURATIONS)


class LongestFirst(LoadScheduling):
    """Deals tests singly, new and long ones first. Dealt in batches, they leave a tail on one worker."""

    _is_sorted = False

    def _send_tests(self, node, num):
        if not self._is_sorted:
            self._is_sorted = True
            seconds = _known_durations()
            self.pending.sort(key=lambda index: -seconds.get(self.collection[index], math.inf))
        if self.pending and len(queue := self.node2pending[node]) < 2:
            # A worker begins a test only once it knows the next. At first that is a short one.
            if not queue and num > 1 and len(self.pending) > 1:
                self.pending.insert(1, self.pending.pop())
            super()._send_tests(node, min(num, 2 - len(queue)))


def pytest_xdist_make_scheduler(config, log):
    return LongestFirst(config, log) if config.option.dist == "load" else None
