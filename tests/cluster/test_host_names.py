"""Hosts that have names, and a name server that is slow, away or ambiguous."""

import time

import pytest

from harness.disks import compiled, preloading
from harness.layout import THREE_SERVERS


@pytest.fixture
def named(configured, tmp_path, monkeypatch):
    """Makes a running cluster. The etcd program cannot look these names up at all."""

    def make(*other_addresses):
        cluster = configured(hosts=THREE_SERVERS, isolated=True)
        text = cluster.config.read_text()
        for host in THREE_SERVERS:
            address = cluster.layout.addresses()[host]
            (tmp_path / f"{host}.test").write_text("\n".join([*other_addresses, address]))
            text = text.replace(f'"{address}"', f'"{host}.test"')
        cluster.config.write_text(text)
        for name, value in {**preloading(compiled("slow_names")), "TEST_NAMES": str(tmp_path)}.items():
            monkeypatch.setenv(name, value)
        cluster.up()
        cluster.start_run()
        return cluster

    return make


@pytest.mark.parametrize("trouble", ["slow", "away"])
def test_a_cut_and_a_restart_cost_no_more_when_look_ups_do_not_work(named, tmp_path, trouble):
    cluster = named()
    with cluster.load() as load:
        (tmp_path / trouble).touch()
        cluster.kill("readout-0")()
        load.recovers()
        # The second cut leaves no quorum unless the first host is fully back.
        for host in "ab":
            cluster.network.split([host], cluster.network.others(host))
            time.sleep(3)
            cluster.network.heal()
            load.flows()
            cluster.wait_until_healthy()
    cluster.check()
    load.assert_longest_wait()


def test_every_address_of_a_name_is_tried(named):
    cluster = named("10.213.0.1")  # On the test's own network, where no host has it.
    with cluster.load() as load:
        cluster.kill("etcd-0", "builder-1")()
        cluster.wait_until_healthy()
        load.run_for(1)
    cluster.check()
