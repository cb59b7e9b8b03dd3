"""Runs whose pages or packs are lost with every copy."""

import shutil
import time

from . import blobs
from .client import decision
from .cluster import json_lines


def feed(client, number, prefix="key"):
    """Its window is frames away from those of all decisions that were saved before the call."""
    time.sleep(0.005)
    line = decision(f"{prefix}-{number:03}", modules=[number % 2])
    client.feed(line)
    return line


def save(client, number, prefix="key"):
    """No other trigger shares its pages or its pack. Its decision and its record may share a page."""
    line = feed(client, number, prefix)
    client.wait_for("saved", number, every=0.002)
    return line


def end_run(cluster, client):
    client.finish()
    cluster.stop_run()
    cluster.wait_for_two_copies()
    blobs.wait_for_third_copies(cluster)


def take_run(cluster, count, prefix="key"):
    """Returns the decisions, once the run has stopped."""
    client = cluster.client()
    lines = [save(client, number, prefix) for number in range(1, count + 1)]
    end_run(cluster, client)
    return lines


def cold_start_without(cluster, *lost):
    cluster.down()
    for blob in lost:
        blob.destroy()
    cluster.up()


def partly(cluster, *command):
    """What a command gives when its answer is not whole, and what it says is lost."""
    done = cluster.pluck(*command, "--json", expect=1)
    return json_lines(done), done.stderr


def release(cluster, *options, expect=0):
    shutil.copytree(cluster.root / "a", cluster.root / "b", dirs_exist_ok=True)
    return cluster.pluck("release", "--run", 1, "a", "b", "--same-filesystem", *options, expect=expect)


def is_called_lost(cluster, line):
    """The checker allows `unknown` only with a time limit. One that comes from that limit has no detail."""
    (outcome,) = cluster.submit(line, timeout=30)
    return outcome.result == "unknown" and "lost" in outcome.events[-1].get("detail", "")
