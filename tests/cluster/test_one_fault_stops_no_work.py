"""A stall, an outage or a cut costs only time."""

import json
import time

from checker.detector import MS, SECOND
from harness import blobs
from harness.client import decision
from harness.disks import SmallDisk
from harness.histories import SMALL, STORAGE, save
from harness.known_bugs import TRIES
from harness.layout import THREE_SERVERS
from harness.network import CLIENTS
from harness.waiting import eventually, now, sleep_until


def test_decisions_with_many_hits_in_a_stall_do_not_jam_the_log(configured, cleanup):
    hits = [{"link": n % 4, "t": n * 15_000, "charge": 1000 + n} for n in range(65_536)]
    line = json.dumps(decision("KEY", SECOND, send=0, activity={"hits": hits}))
    for _ in range(TRIES):
        cluster = configured(**SMALL)
        for name in STORAGE:
            cleanup.enter_context(SmallDisk(cluster.folder(name), 16))
        cluster.up()
        cluster.start_run()
        save(cluster, "small", 1)
        file, pids = cluster.root / "hits.jsonl", cluster.pids(*STORAGE)
        file.write_text("".join(line.replace("KEY", f"k{n}") + "\n" for n in range(50)))
        origin = now() + 4 * SECOND
        submit = cluster.spawn("submit", file, "--origin", origin)
        sleep_until(origin - 100 * MS)
        resume = cluster.fail("pause", pids=pids)
        time.sleep(2)
        resume()
        eventually(lambda: submit.poll() is not None, "each to be saved or refused", cluster.allow(15))


def test_an_outage_of_a_storage_node_takes_no_room_for_good(running):
    cluster = running(**SMALL)
    save(cluster, "key")
    cluster.stop_run()
    cluster.wait_for_two_copies()

    def holders():
        return [{file.parent.parent.name for file, _ in pack.places} for pack in blobs.packs(cluster, 1)]

    resume = cluster.pause(min(min(holders(), key=len)))
    before = holders().count(set(STORAGE))
    eventually(lambda: holders().count(set(STORAGE)) > before, "repair to replace its copies")
    resume()
    cluster.wait_until_healthy()
    eventually(lambda: holders().count(set(STORAGE)) <= before, "the third copies to go", cluster.allow(10))
    cluster.wait_for_two_copies()
    assert all(len(nodes) >= 2 for nodes in holders()) and cluster.verifies(1)


def test_handover_works_on_a_machine_that_is_cut_off_from_the_leader(running):
    cluster = running(hosts=THREE_SERVERS, isolated=True)
    save(cluster, "before", 1)
    leader = cluster.leader()
    cluster.network.split([CLIENTS], [cluster.layout.host_of(leader)])
    cluster.pluck("run", "roll")
    (away,) = cluster.objects("handover")
    assert away["before"] == leader != away["leader"]
    (back,) = cluster.objects("handover", leader)
    assert back["leader"] == leader
