"""Live and dead time, as `pluck livetime` tells them."""

import time

from .waiting import now


def livetime(cluster, run=1):
    """Also checks that every account adds up."""
    (report,) = cluster.objects("livetime", "--run", run)
    assert report["length"] == report["end"] - report["begin"] > 0
    for kind in report["types"]:
        assert [module["module"] for module in kind["modules"]] == list(range(cluster.detector.modules))
        for account in [kind, *kind["modules"]]:
            assert min(account["live"], *account["dead"].values()) >= 0
            assert account["live"] + sum(account["dead"].values()) == report["length"]
            assert 0 <= account["large_backlog"] <= account["live"]
    return report


def dead(cluster, cause, run=1):
    return livetime(cluster, run)["types"][0]["dead"][cause]


def bracket(action):
    """The times between which it took effect."""
    before = now()
    action()
    return before, now()


def dead_on_module_0(cluster):
    """Stops the run. Returns that time, and the run's length."""
    cluster.stop_run()
    time.sleep(1.5)  # For the readout nodes' last reports.
    report = livetime(cluster)
    return report["length"] - report["types"][0]["modules"][0]["live"], report["length"]


def dead_by_module(cluster, cause, run=1):
    return [module["dead"].get(cause, 0) for module in livetime(cluster, run)["types"][0]["modules"]]
