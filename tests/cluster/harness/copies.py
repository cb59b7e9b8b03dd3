"""The copies of blobs: where they lie, how many count, and their loss."""

import time

from checker.detector import MS, SECOND, Detector

from .blobs import packs
from .client import decision
from .layout import striped_hosts
from .waiting import eventually, now

LONG_BUFFER = Detector(buffer_s=20)


def holders_of_first_pack(cluster):
    stored = eventually(lambda: [p for p in packs(cluster, 1) if len(p.holders()) >= 2], "the pack")
    return sorted(stored[0].holders())


def commit_a_record_whose_copies_are_out_of_reach(cluster):
    """Returns its client, which has not heard `saved`, and the nodes with its pack, which are dead."""
    pids = {name: node["pid"] for name, node in cluster.nodes().items()}
    client = cluster.client([decision("k", now() + 2 * SECOND, send=0)], timeout=120)
    client.wait_for("accepted")
    # With no standby, the stall cannot end in a takeover.
    standbys = sorted(set(cluster.names("trigger")) - {cluster.leader()})
    start_standbys = cluster.kill(*standbys)
    thaw = cluster.fail("pause", "etcd-0", "etcd-1", pids=[pids["etcd-0"], pids["etcd-1"]])
    holders = holders_of_first_pack(cluster)
    time.sleep(1)  # Until the record is in a page.
    cluster.fail("kill", *holders, pids=[pids[name] for name in holders])
    thaw()
    eventually(lambda: cluster.pluck("list", "--run", 1, "--json", expect=None).stdout, "the commit")
    time.sleep(1.5)  # Until it is not in the last page.
    start_standbys()
    assert not client.heard("saved")
    return client, holders


def lose(cluster, *names, pids=None):
    cluster.fail("kill", *names, pids=pids)
    cluster.wipe(*names)


def assert_two_copies(cluster, *keys):
    """Repair waits 30 s for a silent node, so these are the copies that the trigger was saved on."""
    for key in keys:
        (explained,) = cluster.objects("explain", "--key", key, expect=None)
        samples = [blob for blob in explained["blobs"] if blob["holds"] == "samples"]
        assert samples and all(len(blob["copies"]) >= 2 for blob in samples), samples


def save(cluster, prefix, count=40, **options):
    """One after another, so that they get packs of their own."""
    moments = [now() + 200 * MS + n * 20 * MS for n in range(count)]
    lines = [decision(f"{prefix}-{n}", t, send=t + 20 * MS, **options) for n, t in enumerate(moments)]
    assert set(cluster.results(*lines)) == {"saved"}


def metric(site, node, name):
    return next((value for key, value in site.metrics().items() if name in key and node in key), None)


def racks_for(data_hosts):
    """Two data hosts in each rack, which serve the same modules, and a control host in each of three."""
    racks = {f"data{n}": f"r{n // 2}" for n in range(data_hosts)}
    return racks | {f"control{n}": f"r{n}" for n in range(3)}


def shape(data_hosts):
    detector = Detector(modules=6, links_per_module=2, buffer_s=2)
    return dict(detector=detector, hosts=striped_hosts(data_hosts), settings={"cluster.layout": "striped"})


def fill(cluster):
    with cluster.load(reader=False) as load:
        load.run_for(0.5)


def destroy(cluster, name):
    """A file in place of its folder keeps the node from ever starting."""
    cluster.wipe(name)
    cluster.folder(name).write_text("")


def assert_readable_without(cluster, name):
    """Proves that no record has its only copy there."""
    count = cluster.status()["saved"]
    resume = cluster.pause(name)
    assert cluster.try_read(cluster.runs[-1], range(1, count + 1)), f"unreadable without {name}"
    resume()
