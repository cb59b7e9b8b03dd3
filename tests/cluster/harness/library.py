"""The Python package that the build has made."""

import subprocess
import sys

import numpy as np
import pytest

from .cluster import BINARY
from .waiting import PATIENCE_S

PACKAGE_PATH = BINARY.parent / "python"


@pytest.fixture
def pluck(monkeypatch):
    monkeypatch.syspath_prepend(PACKAGE_PATH)
    import pluck

    return pluck


def run_script(cluster, script):
    environment = {"PYTHONPATH": PACKAGE_PATH, "PLUCK_CONFIG": cluster.config}
    done = subprocess.run(
        [sys.executable, "-c", script], env=environment, capture_output=True, timeout=PATIENCE_S
    )
    return done.returncode, done.stdout, done.stderr


def assert_exact(waveforms, detector):
    record = waveforms.record
    samples = detector.samples_in(record.begin, record.end)
    assert waveforms.samples == samples and list(waveforms) == detector.links_of(record.modules)
    assert waveforms.times.tolist() == [n * detector.sample_period_ns for n in samples]
    for link, array in waveforms.items():
        wanted = np.frombuffer(detector.values(link, samples.start, len(samples)), "<u2")
        wanted = wanted.reshape(len(samples), detector.channels)
        lacking = np.zeros(wanted.shape, bool)
        for gap in record.missing:
            lacking[gap.samples.start - samples.start : gap.samples.stop - samples.start] |= gap.link == link
        assert array.dtype == np.uint16 and np.array_equal(np.ma.getmaskarray(array), lacking)
        assert np.array_equal(array.filled(), np.where(lacking, 0, wanted))
