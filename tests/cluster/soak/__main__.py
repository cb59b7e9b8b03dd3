"""Plays a bulk load and recorded clients into a cluster under random faults, and checks every promise.

It needs root, for the partitions and the disks. The folder is kept if anything fails.
"""

import argparse
import contextlib
import dataclasses
import json
import pickle
import random
import shutil
import signal
import tempfile
import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checker.detector import SECOND, Detector
from checker.history import History
from checker.timing import Excuses
from checker.violation import Findings, separately
from harness.cluster import Cluster
from harness.disks import ImageDisk, keep_mounts_private
from harness.exports import comparable, exported
from harness.layout import HOST_FOR_EACH_NODE, Layout
from harness.network import Network
from harness.waiting import now, sleep_until

from . import bulk, trends, verdict, waits
from .audit import Audit, check_witnesses, link_starts
from .crew import Crew
from .faults import Faults
from .power import PowerFaults
from .witnesses import Witnesses, check_failed_reads

DETECTOR = Detector(modules=150, links_per_module=2, channels=1, sample_period_ns=10_240)
# One builder shares a readout node's host, and copies from its rings if there are 32 channels or more.
HOSTS = {host: names for host, names in HOST_FOR_EACH_NODE.items() if host != "builder-0"}
HOSTS["readout-1"] = ["readout-1", "builder-0"]
WITNESS_HZ = 50
SAMPLE_EVERY_S = 2
# The load begins and ends with this long without faults. The second halves are compared.
CALM_S = 60
# For the episode that is under way, and then the last one.
LAST_EPISODES_S = 40


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="soak", description=__doc__)
    add = parser.add_argument
    add("--power", action="store_true", help="add power cuts and full disks; flatness is not judged")
    add("--only", nargs="+", metavar="KIND", help="of episodes, named as in faults.py and power.py")
    add("--seconds", type=int, default=1800, help="of the load (%(default)s)")
    add("--rate", type=int, default=20_000, help="triggers a second (%(default)s)")
    add("--run-seconds", type=int, default=150, help="between two `pluck run roll` (%(default)s)")
    add(
        "--seed",
        type=int,
        default=random.randrange(10**6),
        help="of the traffic and the faults (a new one)",
    )
    add("--detector", type=json.loads, default={}, help='changes to it, such as {"channels": 32}')
    add("--dir", type=Path, default=Path("/var/tmp"), help="where its folder is made (%(default)s)")
    add("--keep", action="store_true", help="keep the folder")
    options = parser.parse_args()
    if options.seconds < (least := 2 * CALM_S + LAST_EPISODES_S) and not options.power:
        parser.error(f"flatness cannot be judged in under {least} seconds")
    return options


class Soak:
    def __init__(self, cluster: Cluster, options: argparse.Namespace, disks: dict[str, ImageDisk]) -> None:
        self._cluster, self._options, self._crew = cluster, options, Crew(cluster)
        self._traffic = bulk.Traffic(cluster.detector, options.rate, options.seconds, options.seed)
        self._answers = bulk.Answers(cluster.root / "answers", len(self._traffic))
        arguments = cluster, self._crew, options.seed
        self._faults = PowerFaults(*arguments, disks) if options.power else Faults(*arguments)
        if options.only:
            self._faults.keep_only(options.only)
        self._samples: list[trends.Sample] = []
        self._stalls: list[waits.MachineStall] = []

    def run(self) -> None:
        self._cluster.up()
        self._cluster.start_run()
        self._play()
        print("bulk load:", self._answers.count_states())
        not_flat = self._report_trends()
        findings, episodes = bulk.findings_of_player(self._cluster.root), self._faults.episodes
        try:
            with findings.collecting():
                self._audit(findings)
        finally:
            print(*verdict.describe(findings, episodes, self._traffic.origin), sep="\n")
        failures = [f"broken: {kind}" for kind, _ in findings.grouped()]
        if not failures:
            print(f"every promise holds, under {len(episodes)} episodes of faults")
        failures += [f"not flat: {what}" for what in not_flat]
        assert not failures, "; ".join(failures)

    def _play(self) -> None:
        player, stop = bulk.start(self._cluster, self._traffic, self._answers), threading.Event()

        def repeat(action: Callable[[], None], seconds: int) -> None:
            while not stop.wait(seconds):
                action()

        hosts = [None, None, "trigger-1"]
        with Witnesses(self._cluster, WITNESS_HZ, hosts, self._options.seed), ThreadPoolExecutor() as pool:
            chores = [
                pool.submit(repeat, self._crew.roll_and_release, self._options.run_seconds),
                pool.submit(repeat, self._sample, SAMPLE_EVERY_S),
                pool.submit(lambda: self._stalls.extend(waits.probe_machine(self._cluster.root, stop))),
            ]
            try:
                self._play_faults(lambda: player.is_alive() and not any(chore.done() for chore in chores))
            finally:
                stop.set()
            for chore in chores:
                chore.result()
        player.join()
        assert player.exitcode == 0, "the bulk load failed"

    def _sample(self) -> None:
        self._samples += trends.sample(self._cluster, self._traffic.origin)

    def _play_faults(self, all_is_well: Callable[[], bool]) -> None:
        """The last episode makes the largest backlog, so that the calm after it shows what is kept."""
        origin, end = self._traffic.origin, self._traffic.origin + self._options.seconds * SECOND
        first_s, last_s = (0, 0) if self._options.power else (CALM_S, CALM_S + LAST_EPISODES_S)
        sleep_until(origin + first_s * SECOND)
        while all_is_well() and now() < end - last_s * SECOND:
            self._play_episode()
        if all_is_well() and not self._options.power:
            self._play_episode(self._faults.no_fetching)
            sleep_until(end)

    def _play_episode(self, kind: Callable[[], None] | None = None) -> None:
        self._faults.play_episode(kind)
        episode = self._faults.episodes[-1]
        begin, end = ((edge - self._traffic.origin) / SECOND for edge in (episode.begin, episode.end))
        print(f"{begin:7.1f} to {end:6.1f} s: {', '.join(episode.faults)}", flush=True)

    def _report_trends(self) -> list[str]:
        """Returns what is not flat."""
        if self._options.power:
            return []
        seconds = list(map(json.loads, (self._cluster.root / "waits.jsonl").read_text().splitlines()))
        story, end = (seconds, self._faults.episodes, self._traffic.origin), self._options.seconds
        return [
            *trends.find_growth([*self._samples, *trends.waits_between_faults(*story)]),
            *trends.find_kept_peaks(self._samples, range(CALM_S // 2, CALM_S), range(end - CALM_S // 2, end)),
        ]

    def _audit(self, findings: Findings) -> None:
        cluster, crew, episodes = self._cluster, self._crew, self._faults.episodes
        silences = self._faults.silences
        starts = list(link_starts(cluster))
        excuses = Excuses(cluster.detector, self._faults.outages, starts, episodes, self._stalls)
        transcripts = [client.transcript() for client in cluster.clients]
        evidence = self._traffic.origin, excuses, episodes, self._samples, transcripts, cluster.readings
        (cluster.root / "evidence.pickle").write_bytes(
            pickle.dumps((*evidence, crew.dead_times, self._stalls, silences, cluster.failed_reads))
        )
        cluster.wait_until_healthy()
        cluster.stop_run()
        cluster.wait_for_two_copies()
        known = self._traffic, self._answers, excuses, silences, transcripts, crew.dead_times, crew.released
        history = Audit(cluster, *known).read_back(findings)
        outcomes = check_witnesses(history, excuses, silences, crew.dead_times)
        check_failed_reads(cluster.failed_reads, crew.released, episodes)
        self._check_waits(history)
        with separately():
            self._check_export(history)
        results, failed = Counter(outcome.result for outcome in outcomes), len(cluster.failed_reads)
        print(f"witnesses: {dict(results)}, {len(history.readings)} reads, {failed} failed")
        print(f"{len(cluster.runs)} runs, of which {len(crew.released)} were released")

    def _check_waits(self, history: History) -> None:
        traffic, answers, episodes = self._traffic, self._answers, self._faults.episodes
        heard = waits.Waits(
            traffic.origin, traffic.send_times_ms(), answers.last_heard_ms(), answers.are("busy")
        )
        stretches = list(heard.stretches(episodes, self._stalls))
        waits.report(stretches)
        for stretch in stretches:
            waits.check_stretch(stretch)
        heard.check_busy(episodes, history.outcomes())

    def _check_export(self, history: History) -> None:
        """Of some witnesses' records, in the run that has been through the most faults since."""
        self._cluster.pluck("export", "--run", 1, "--type", "beam", "export")
        wanted = [record for record in history.runs[1].records if record["type"] == "beam"]
        assert exported(self._cluster.root / "export") == comparable(wanted), "the export differs"


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    root = Path(tempfile.mkdtemp(prefix="pluck-soak-", dir=options.dir)).resolve()
    print(f"seed {options.seed}, in {root}", flush=True)
    dirs = {host: f"disks/{host}" for host in HOSTS if options.power and host.startswith("storage")}
    detector = dataclasses.replace(DETECTOR, **options.detector)
    layout = Layout(7000, detector, hosts=HOSTS, isolated=True, dirs=dirs)
    keep_mounts_private()
    with contextlib.ExitStack() as stack:
        disks = {host: stack.enter_context(ImageDisk(root / folder)) for host, folder in dirs.items()}
        cluster = Cluster(root, layout, stack.enter_context(Network(layout.addresses())))
        try:
            Soak(cluster, options, disks).run()
        finally:
            bugs = cluster.close()
            print(*bugs, sep="\n", end="")
    assert not bugs, "the logs report bugs"
    if not options.keep:
        shutil.rmtree(root)


main()
