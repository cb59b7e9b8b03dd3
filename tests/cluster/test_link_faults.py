"""What befalls real links: other senders, wrong timestamps, full rates, small MTUs, and rings that vanish."""

import dataclasses
import os
import shutil
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from checker.detector import MS, SECOND, Detector
from checker.records import Gap, check_record, gaps
from harness import processes
from harness.boards import (
    EXTERNAL,
    FRAME,
    SLOW,
    UDP,
    Board,
    Sender,
    frame_at,
    introduce,
    packet,
    read,
    ring_writer,
    wait_for_alarm,
    wait_for_samples,
)
from harness.client import window
from harness.cluster import BINARY
from harness.layout import THREE_SERVERS
from harness.real_links import delete_rings
from harness.waiting import eventually, now, sleep_until
from harness.web import Site

FULL_RATE = Detector(modules=1, links_per_module=10, channels=64, sample_period_ns=640, buffer_s=1)
FAST_UDP = {**UDP, "detector.hold_s": 0.1}


def metrics(cluster):
    lines = Site(cluster).request("/metrics")[1].splitlines()
    return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines if line[0] != "#")}


def wait_for_metric(cluster, name, value):
    eventually(lambda: metrics(cluster).get(name) == value, f"{name} to be {value}", 10)


@pytest.fixture
def udp(running):
    return running(detector=SLOW, settings=UDP)


def test_a_second_sender_is_kept_out_and_named(udp):
    with Board(udp) as first:
        wait_for_samples(udp)
        # It is a frame ahead, so it would win every race.
        with Board(udp, lambda first: [packet(0, first + FRAME, values_of=3)]) as second:
            assert read(udp, now(), now() + SECOND)["complete"]
            wait_for_alarm(udp, "second sender", f"link 0 from {second.name}")
        wait_for_metric(udp, f'pluck_link_sender{{link="0",sender="{first.name}"}}', 1)


def test_a_board_that_restarts_on_another_port_is_taken_up_at_once(udp):
    with Board(udp):
        wait_for_samples(udp)
    restarted = now()
    with Board(udp) as board:
        missing = gaps(read(udp, restarted - 100 * MS, now() + 2 * SECOND))
        wait_for_alarm(udp, "sender changed", f"to {board.name}")
    assert [gap.link for gap in missing] == [0, 1]
    assert all(gap.count * SLOW.sample_period_ns < udp.allow(0.5) * SECOND for gap in missing)
    assert not any("second sender" in alarm for alarm in udp.alarms_of("readout-0"))


@pytest.mark.parametrize("lead_ms", [10, 90])
def test_a_wrong_timestamp_costs_only_its_own_frame(udp, lead_ms):
    with Board(udp) as board:
        wait_for_samples(udp)
        wrong = frame_at(now() + 500 * MS)
        stamps = {wrong: wrong + frame_at(lead_ms * MS)}
        board.packets = lambda first: [packet(0, first, stamp=stamps.get(first)), packet(1, first)]
        begin = wrong * SLOW.sample_period_ns - 100 * MS
        assert gaps(read(udp, begin, begin + 400 * MS)) == [Gap(0, wrong, FRAME, "link_gap")]
        wait_for_alarm(udp, "wrong timestamp", "link 0")


def test_losses_are_counted_by_cause_and_link(udp):
    def small_packets(first):
        return [packet(link, first + part, 16, board=5) for link in (0, 1) for part in range(0, FRAME, 16)]

    with Board(udp, small_packets) as board:
        wait_for_samples(udp)
        assert read(udp, now(), now() + 100 * MS)["complete"] and not udp.alarms_of("readout-0")
        lost = frame_at(now() + 500 * MS)
        board.packets = lambda first: small_packets(first)[: 7 if first == lost else 8]
        begin = lost * SLOW.sample_period_ns
        assert gaps(read(udp, begin, begin + 100 * MS)) == [Gap(1, lost + 48, 16, "link_gap")]
        board.send(packet(1, lost + 48, 16, board=5))
        board.send(packet(0, lost, board=5)[:-1] + b"ab")
        board.send(packet(0, frame_at(now() + 60 * SECOND), board=5))
        board.send(packet(3, lost))
        wait_for_alarm(udp, "wrong port", f"link 3 from {board.name}")
        wait_for_alarm(udp, "16 samples lost on link 1")
        wait_for_alarm(udp, "16 samples dropped as late", "link 1")
        wait_for_alarm(udp, "1 packet damaged", "link 0")
        wait_for_metric(udp, 'pluck_readout_link_packets_wrong_port_total{node="readout-0"}', 1)
        counted = metrics(udp)
    wanted = {"samples_lost": [0, 16], "samples_late": [0, 16], "samples_early": [64, 0]}
    for name, counts in {**wanted, "packets_damaged": [1, 0]}.items():
        assert [counted[f'pluck_link_{name}_total{{link="{link}"}}'] for link in (0, 1)] == counts, name


def has_queued_packets(port):
    rows = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()[1:]]
    return any(row[1].endswith(f":{port:04X}") and int(row[4].split(":")[1], 16) for row in rows)


def test_several_links_from_one_port_may_come_joined(running):
    """As a network card joins them. The kernel gives all of them to the first one's socket."""
    detector = dataclasses.replace(SLOW, sample_period_ns=2000)
    # The links send nothing until then, and records do not wait for a link that has stalled.
    cluster = running(detector=detector, settings={**UDP, "detector.link_wait_s": 90})
    port = cluster.nodes()["readout-0"]["port"]
    first = now() // detector.sample_period_ns // FRAME * FRAME - 20 * FRAME
    with Sender(cluster) as sender:
        introduce(cluster, sender, [0, 1], first)
        # Or link 1's samples could overtake its introduction, which is in another queue.
        # One thread reads both, so what it has read is judged before them.
        eventually(lambda: not has_queued_packets(port), "the links to be believed")
        sender.send_together(*(packet(link, first + frame * FRAME) for frame in range(20) for link in (0, 1)))
    begin = first * detector.sample_period_ns
    assert read(cluster, begin, begin + 20 * FRAME * detector.sample_period_ns)["complete"]


def test_the_kernels_full_queue_is_named(running):
    detector = dataclasses.replace(FULL_RATE, links_per_module=2, sample_period_ns=32_000)
    cluster = running(detector=detector, readouts=1, settings=UDP)
    resume = cluster.pause("link-0")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.connect(("127.0.0.1", cluster.nodes()["readout-0"]["port"]))
        for _ in range(2500):  # 160 MB
            sender.send(packet(1, 0, count=0).ljust(64_000))
    resume()
    wait_for_alarm(cluster, "kernel's full queue on link 1:", "rmem_max")


def test_check_faults_a_queue_that_rmem_max_keeps_short(configured):
    with open("/proc/sys/net/core/rmem_max") as setting:
        if int(setting.read()) > 8 << 20:
            pytest.skip("rmem_max is large enough here")
    cluster = configured(detector=FULL_RATE, readouts=1, settings=FAST_UDP)
    without_privilege = ["setpriv", "--bounding-set=-net_admin"] if os.geteuid() == 0 else []
    command = [*without_privilege, BINARY, "check", "-c", cluster.config]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 1 and "net.core.rmem_max=67108864" in done.stdout


@pytest.mark.parametrize("packets", [[], ["--mtu", 1500]], ids=["jumbo", "small"])
def test_a_modules_links_at_the_full_rate_lose_nothing(running, packets):
    """A smaller machine gets as many links as it can both send and receive."""
    if os.geteuid() != 0:
        pytest.skip("long queues need root, or a raised rmem_max")
    links = min(10, max(1, len(os.sched_getaffinity(0)) // 3))
    detector = dataclasses.replace(FULL_RATE, links_per_module=links)
    cluster = running(detector=detector, readouts=1, settings=FAST_UDP)
    processes.prefer(cluster.pids("link-0"))
    sender = cluster.spawn("send-links", *packets)
    processes.prefer([sender.pid])
    wait_for_samples(cluster)
    begin = now() + SECOND
    results = cluster.submit(
        *(window(f"{n}", begin + n * 40 * MS, begin + n * 40 * MS + MS // 10) for n in range(100))
    )
    assert [record["complete"] for record in cluster.objects("list", "--run", 1)] == [True] * 100
    check_record(cluster.record(results[-1]), detector)
    counted = metrics(cluster)
    assert [counted[f'pluck_link_samples_lost_total{{link="{link}"}}'] for link in range(links)] == [
        0
    ] * links
    sender.kill()


@pytest.fixture
def on_ethernet(configured):
    """Wide links that come over an MTU of 1,500."""
    detector = Detector(modules=2, links_per_module=1, channels=64, sample_period_ns=10_000, buffer_s=4)
    settings = {**UDP, "links.listen": "host"}
    cluster = configured(detector=detector, hosts=THREE_SERVERS, isolated=True, settings=settings)
    sender = cluster.spawn("send-links")
    cluster.up()
    cluster.start_run()
    return cluster, sender


def lose_packets_briefly(cluster):
    """Before reassembly, so that single fragments go."""
    rule = "type filter hook prerouting priority -450; ip protocol udp numgen random mod 100 < 20 drop;"
    table = f"table ip partition {{ chain early {{ {rule} }}; }}"
    subprocess.run(cluster.network.enter("detector") + ["nft", table], check=True)
    time.sleep(0.5)
    cluster.network.heal()


def test_packets_that_fit_the_mtu_cost_only_what_the_network_loses(on_ethernet):
    cluster, _ = on_ethernet
    lose_packets_briefly(cluster)
    assert read(cluster, now() + 200 * MS, now() + 300 * MS)["complete"]
    assert "links_fragmented" not in cluster.status()["alarm_kinds"]
    assert "IP fragments" in cluster.pluck("check", "--host", "detector", host="detector", expect=None).stdout


def tune_as_the_package_does(cluster):
    lines = (Path(__file__).parents[2] / "packaging" / "30-pluck.conf").read_text().splitlines()
    for name, value in (line.split(" = ") for line in lines if line.startswith("net.ipv4.")):
        setting = ["tee", "/proc/sys/" + name.replace(".", "/")]  # Each namespace has its own.
        subprocess.run(cluster.network.enter("detector") + setting, input=value, text=True, check=True)


def test_fragments_are_refused_until_the_host_is_tuned_and_then_cost_only_their_own_packets(on_ethernet):
    cluster, sender = on_ethernet
    sender.kill()
    cluster.spawn("send-links", "--mtu", 9000)
    wait_for_alarm(cluster, "IP fragments", "link 0", "ipfrag")
    assert not read(cluster, now(), now() + 50 * MS)["fragments"][0]["spans"]
    tune_as_the_package_does(cluster)
    eventually(lambda: read(cluster, now(), now() + 50 * MS)["complete"], "a complete record", 10)
    assert "links_fragmented" in cluster.status()["alarm_kinds"]
    lose_packets_briefly(cluster)
    assert read(cluster, now() + 200 * MS, now() + 300 * MS)["complete"]


def is_complete(cluster, begin, end):
    return cluster.record(*cluster.submit(window(f"{begin}", begin, end)))["complete"]


def test_a_ring_writer_goes_on_after_down_and_up(running):
    cluster = running(detector=SLOW, settings=EXTERNAL)
    log = cluster.root / "writer.txt"
    with ring_writer(cluster.config, log) as writer:
        wait_for_samples(cluster)
        cluster.down()
        eventually(lambda: "nobody reads" in log.read_text(), "the writer to say so", 10)
        with open(f"/proc/{writer.pid}/maps") as maps:
            assert ".rings" not in maps.read()
        assert not any(folder.exists() for folder in cluster.shared_memory)
        cluster.up()
        cluster.start_run()
        wait_for_samples(cluster)
        assert is_complete(cluster, now(), now() + 50 * MS)


@pytest.mark.parametrize(
    "source, victim", [("simulated", "link-0"), ("simulated", "readout-0"), ("external", "readout-0")]
)
def test_deleted_rings_lose_no_sample_when_a_process_restarts(running, cleanup, source, victim):
    cluster = running(detector=SLOW, settings={"links.source": source})
    if source == "external":
        cleanup.enter_context(ring_writer(cluster.config, cluster.root / "writer.txt"))
    wait_for_samples(cluster)
    before = now()
    delete_rings(cluster)
    time.sleep(1)
    cluster.kill(victim)
    cluster.up()
    assert is_complete(cluster, before, before + 500 * MS)
    assert is_complete(cluster, now(), now() + 50 * MS)


@pytest.mark.parametrize("frozen, restarted", [("link-0", "readout-0"), ("readout-0", "link-0")])
def test_a_node_follows_its_partner_to_new_rings(running, frozen, restarted):
    cluster = running(detector=SLOW)
    resume = cluster.pause(frozen)
    start = cluster.kill(restarted)
    delete_rings(cluster)
    start()
    eventually(lambda: any(next(f.glob("rings/0/*.rings"), None) for f in cluster.shared_memory), "new rings")
    resume()
    eventually(lambda: is_complete(cluster, now(), now() + 50 * MS), "a complete record", 20)


@pytest.mark.parametrize("writer_first", [False, True])
def test_a_ring_writer_with_a_copy_of_the_file_is_told(configured, writer_first):
    cluster = configured(detector=SLOW, settings=EXTERNAL)
    (cluster.root / "elsewhere").mkdir()
    copy, log = shutil.copy(cluster.config, cluster.root / "elsewhere"), cluster.root / "writer.txt"
    if not writer_first:
        cluster.up()
    with ring_writer(copy, log) as writer:
        if writer_first:
            eventually(lambda: "nobody reads" in log.read_text(), "the writer to say so", 10)
            cluster.shared_memory |= processes.shared_memory_folders([writer.pid])
            cluster.up()
        assert writer.wait(10) == 1
    assert "another cluster.dir" in log.read_text()


@pytest.mark.parametrize("command", [["check"], ["up", "--detach"], ["node", "link-0"]], ids=lambda c: c[0])
def test_a_queue_that_is_too_short_for_the_rate_is_refused(configured, command):
    with open("/proc/sys/net/core/rmem_max") as setting:
        if int(setting.read()) > 32 << 20:
            pytest.skip("rmem_max is large enough here")
    cluster = configured(detector=FULL_RATE, readouts=1, settings=FAST_UDP)
    without_privilege = ["setpriv", "--bounding-set=-net_admin"] if os.geteuid() == 0 else []
    done = subprocess.run(
        [*without_privilege, BINARY, *command, "-c", cluster.config],
        capture_output=True,
        text=True,
        timeout=60,
        env={**os.environ, "PLUCK_TEST": str(cluster.root)},
    )
    assert done.returncode == 1 and "sysctl -w net.core.rmem_max=67108864" in done.stdout + done.stderr
    assert not cluster.processes()
    cluster.down()  # Frees the rings, which a node that is started by hand leaves.


def test_a_lost_packet_costs_only_its_own_samples(running):
    cluster = running(detector=SLOW, settings=UDP)
    count, lost = 8, None

    def packets(first):
        parts = [part for part in range(first, first + FRAME, count) if part != lost]
        return [*(packet(0, part, count) for part in parts), packet(1, first)]

    with Board(cluster, packets):
        wait_for_samples(cluster)
        lost = frame_at(now() + SECOND)
        begin = lost * SLOW.sample_period_ns - 50 * MS
        record = read(cluster, begin, begin + 100 * MS)
    assert gaps(record) == [Gap(0, lost, count, "link_gap")]


def test_a_loss_on_a_link_with_long_packets_costs_only_that_packet(running):
    """A packet lasts 1.6 s. So the link may miss one, but cannot wait for a further one as well."""
    detector = dataclasses.replace(SLOW, sample_period_ns=8 * SLOW.sample_period_ns)
    cluster = running(detector=detector, settings={**UDP, "detector.link_wait_s": 4.4})
    count, period = 4096, detector.sample_period_ns
    first = now() // period // FRAME * FRAME - count
    lost = first + 4 * count
    with Board(cluster, lambda first: []) as board, ThreadPoolExecutor() as pool:
        record = pool.submit(read, cluster, (lost - FRAME) * period, (lost + count + FRAME) * period)
        for begin in range(first, lost + 3 * count, count):
            sleep_until((begin + count) * period)
            for link in (1,) if begin == lost else (0, 1):
                board.send(packet(link, begin, count))
        assert gaps(record.result()) == [Gap(0, lost, count, "link_gap")]
