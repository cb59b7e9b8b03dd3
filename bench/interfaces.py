#!/usr/bin/python3
"""Times every interface that users call, on a run of a given size, and prints a table.

The cluster has the `wide` profile with a shorter buffer, and is deleted afterwards.
A million records need about 10 GB.
"""

import argparse
import itertools
import json
import random
import resource
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from own_cluster import OwnCluster, print_heading, print_row

MODULES = 150
MAX_RECORDS_IN_PYTHON = 200_000
FOLLOWER_PATIENCE_S = 60


def selector(t: int) -> dict[str, Any]:
    count = random.randint(1, 6)
    link = random.randrange(MODULES * 10 - 20)
    hits = [{"link": link + place, "t": t, "charge": 100} for place in range(random.randint(1, 20))]
    choices: list[dict[str, Any]] = [
        {"modules": random.sample(range(MODULES), count)},
        {"activity": {"hits": hits, "neighbours": 1}},
        {"random": {"count": count}},
        {"sequential": {"count": count}},
        {"modules": "all"},
    ]
    return random.choices(choices, [500, 300, 100, 99, 1])[0]


def decision_lines(count: int, rate: float) -> Iterator[str]:
    t = 0
    for number in range(count):
        t += int(random.expovariate(rate / 1e9))
        before = int(random.lognormvariate(0, 0.5) * 50_000)
        kind = "beam" if number % 100 == 0 else "cosmic"
        decision = {"key": f"k-{number}", "t": t, "before": before, "after": 0, "type": kind}
        yield json.dumps(decision | selector(t)) + "\n"


def processor_seconds() -> float:
    usages = map(resource.getrusage, [resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN])
    return sum(usage.ru_utime + usage.ru_stime for usage in usages)


def timed(name: str, work: Callable[[], object], records: int = 0) -> None:
    began, used = time.monotonic(), processor_seconds()
    work()
    took = time.monotonic() - began
    rate = f"{records / took:,.0f}" if records else ""
    print_row(name, f"{took:.3f}", f"{processor_seconds() - used:.2f}", rate)


def time_command(cluster: OwnCluster, name: str, *arguments: object, records: int = 0) -> None:
    timed(f"`{name}`", lambda: cluster.seconds(*name.split(), *arguments), records)


def time_reading(cluster: OwnCluster, records: int, moment: int) -> None:
    def run(name: str, *arguments: object, records: int = 0) -> None:
        time_command(cluster, name, *arguments, "--run", 1, records=records)

    run("list --json", records=records)
    run("list", records=records)
    run("list --json --module", 7, records=records)
    run("list --json --type", "beam", records=records)
    run("list --json --key", "k-9", records=records)
    run("list --json --at", moment)
    run("list --json --from", moment, "--to", moment + 1_000_000)
    run("get --json", records // 2)
    run("get --json --module", 7)
    run("get --json --from 0", records=records)
    run("explain", records // 2)
    run("explain --key", "k-9", records=records)
    run("livetime")
    run("replay --json", records=records)
    run("verify", records=records)


def time_page(cluster: OwnCluster, records: int, moment: int) -> None:
    address, token = cluster.text("monitor").strip().split("#token=")

    def fetch(path: str) -> None:
        request = urllib.request.Request(f"{address}api/{path}", headers={"Authorization": f"Bearer {token}"})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
            answer.read()

    for name, path in [
        ("newest records", "records?run=1"),
        ("by module", "records?run=1&module=7"),
        ("by time", f"records?run=1&from={moment}&to={moment}"),
        ("by key", "records?run=1&key=k-9"),
        ("picture", f"picture?run=1&trigger={records // 2}"),
    ]:
        timed(f"Page: {name}", lambda: fetch(path))


def time_python(cluster: OwnCluster, records: int) -> None:
    sys.path.insert(0, str(cluster.pluck.parent / "python"))
    import pluck

    client = pluck.Cluster(cluster.config)
    first = pluck.Query(triggers=range(1, records + 1))
    timed("Python: `records`", lambda: sum(1 for _ in client.records(1, first)), records)
    timed("Python: `waveforms`", lambda: sum(each.raw.size for each in client.waveforms(1, first)), records)
    run = client.start_run()
    followed = itertools.islice(client.records(run, follow=True), records)
    follower = threading.Thread(target=lambda: sum(1 for _ in followed))
    follower.start()
    now = time.time_ns()
    decisions = [pluck.Decision(f"p-{n}", now - n * 5000, 50_000, 0, [n % MODULES]) for n in range(records)]
    timed("Python: `submit`", lambda: client.submit(decisions), records)
    timed("Python: a follower, after that", lambda: follower.join(FOLLOWER_PATIENCE_S))
    client.stop_run()


def time_all(cluster: OwnCluster, folder: Path, count: int, rate: float) -> None:
    decisions = folder / "decisions.jsonl"
    with decisions.open("w") as file:
        file.writelines(decision_lines(count, rate))
    print_heading("Interface", "Wall s", "Processor s", "Records/s")
    timed("`up --detach`", lambda: cluster.on_each_host("up", "--detach"))
    time_command(cluster, "run start")
    time_command(cluster, "submit", decisions, records=count)
    time_command(cluster, "run stop")
    time_command(cluster, "status")
    records = cluster.objects("status")[0]["saved"]
    moment = cluster.objects("list", "--run", 1, records // 2)[0]["begin"]
    time_reading(cluster, records, moment)
    time_python(cluster, min(records, MAX_RECORDS_IN_PYTHON))
    time_page(cluster, records, moment)
    time_command(cluster, "export", "--run", 1, folder / "a", records=records)
    subprocess.run(["cp", "-r", folder / "a", folder / "b"], check=True)
    # Releases before this option took any two folders.
    allow = ["--same-filesystem"] if "--same-filesystem" in cluster.text("release", "--help") else []
    time_command(cluster, "release", *allow, "--run", 1, folder / "a", folder / "b", records=records)
    timed("`down`", lambda: cluster.on_each_host("down"))
    print(f"\n{records} of {count} decisions were saved.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("pluck", type=Path, help="the program, with the Python package beside it")
    add("--records", type=int, default=1_000_000, help="(%(default)s)")
    add("--hosts", type=int, default=0, help="stripe the links over this many loopback addresses")
    add("--rate", type=float, default=200_000, help="decisions a second (%(default)s)")
    add("--dir", type=Path, default=Path("/var/tmp"), help="where the records go meanwhile (%(default)s)")
    add("--base-port", type=int, default=15000, help="(%(default)s)")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="pluck-interfaces-", dir=options.dir) as folder:
        cluster = OwnCluster(options.pluck, Path(folder))
        cluster.init("wide", options.base_port, options.hosts)
        try:
            time_all(cluster, Path(folder), options.records, options.rate)
        finally:
            cluster.on_each_host("down")


if __name__ == "__main__":
    main()
