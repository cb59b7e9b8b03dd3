"""A command that the nodes refuse says so, and does not take them for dead."""

import shutil
import time

import pytest


@pytest.mark.parametrize("command", ["retire storage-2 --yes", "apply", "salvage"])
def test_a_command_with_other_credentials_names_the_cause_at_once(cluster, command):
    (cluster.root / "client").mkdir()
    other = shutil.copy(cluster.config, cluster.root / "client")
    cluster.pluck("credentials", "-c", other)
    began = time.monotonic()
    said = cluster.pluck(*command.split(), "-c", other, expect=1).stderr
    assert "credentials" in said.splitlines()[-1]
    assert time.monotonic() - began < cluster.allow(10)
